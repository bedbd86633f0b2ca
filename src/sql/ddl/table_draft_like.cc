// The methods of TableDraft for CREATE TABLE ... (LIKE ...).
#include "sql/catalog/references.h"
#include "sql/ddl/lookup.h"
#include "sql/ddl/table_draft.h"
#include "sql/executor/session_state.h"
#include "sql/parser/deparse.h"
#include "sql/planner/table_rules.h"

namespace spillway::sql {

void TableDraft::add_columns_like(const ast::LikeClause& like) {
  SessionState& session = execution_.session();
  reject(require_named(session, ast::ObjectType::table, like.table)->kind() != ObjectKind::table,
         "LIKE with anything but a table");
  const Table& model =
      *models_.emplace_back(&like, lock_table(session, like.table, LockMode::shared, Privileges::select))
           .second;
  session.rights.require(model, Privileges::select);  // For the lock, the right to one column is enough.
  // CO3 needs no further lock, since nothing that the model depends on can be dropped while that is locked.
  follow_schema();
  for (size_t place = 0; const Column& original : model.columns) {
    const size_t position = table_.columns.size();
    add_plain_column(original.name, original.type, original.domain);
    Column& column = table_.columns.back();
    column.not_null = original.not_null;
    column.is_generated = original.is_generated && like.with_generated;
    if (original.is_generated ? like.with_generated : like.with_defaults)
      column.default_text = original.default_text;
    const auto comment = std::ranges::find(
        model.comments, ObjectAddress{model.id, model.number_of_column(place++)}, &Comment::on);
    if (like.with_comments && comment != model.comments.end())
      table_.set_comment({table_.id, table_.number_of_column(position)}, comment->text);
    if (original.identity == Identity::none || !like.with_identity) continue;
    const Sequence& sequence = identity_sequence(original.identity_sequence);
    const auto option = [&](std::string_view name, int64_t number) {
      return ast::Option{name, planner_.arena().copy(std::to_string(number))};
    };
    const std::array options{option("start", sequence.start), option("increment", sequence.range.step),
                             option("minvalue", sequence.range.minimum),
                             option("maxvalue", sequence.range.maximum),
                             ast::Option{"cycle", sequence.range.cycles ? "true" : "false"}};
    const ast::IdentityDef identity{original.identity == Identity::always, {options.data(), options.size()}};
    add_sequence(position, &identity);
  }
}

void TableDraft::copy_parts_of_models() {
  for (const auto& [like, model] : models_) {
    for (const Check& check : std::span(model->checks).first(like->with_checks ? model->checks.size() : 0)) {
      if (has_constraint(check.name)) fail_duplicate_constraint(check.name);
      table_.checks.push_back(
          {execution_.session().catalog.new_id(table_.parent), check.name, requalified(check.text, table_)});
    }
    for (Index index : std::span(model->indexes).first(like->with_indexes ? model->indexes.size() : 0)) {
      index.inherited_from = {};
      copy_index(std::move(index), *model);
    }
  }
}

}  // namespace spillway::sql
