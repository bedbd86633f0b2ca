#include "sql/procedural/fragment_plan.h"

#include <algorithm>

#include "sql/expression/logic.h"
#include "sql/expression/records.h"
#include "sql/expression/tree.h"
#include "sql/parser/ast/functions.h"
#include "sql/parser/parser.h"
#include "sql/planner/clause.h"
#include "sql/statements/calls.h"
#include "sql/statements/statements.h"

namespace spillway::sql::procedural {
namespace {

// The others would end the transaction, close a portal or talk to the client while their caller is running.
void require_allowed_in_function(const ast::Stmt& statement) {
  reject(statement.is<ast::TransactionStmt>(), "controlling the transaction in a function");
  reject(statement.is<ast::CopyStmt>(), "COPY in a function");
  reject(statement.is<ast::CloseStmt>() && statement.as<ast::CloseStmt>()->cursor.empty(),
         "CLOSE ALL in a function");
  reject(statement.is<ast::PrepareStmt>() || statement.is<ast::ExecuteStmt>() ||
             statement.is<ast::DeallocateStmt>() || statement.is<ast::DiscardStmt>(),
         "PREPARE, DEALLOCATE or DISCARD in a function");
}

std::string_view shape_of(Value row) {
  return row.is_null() ? std::string_view() : Composite(row).shape().bytes();
}

class FragmentPlanner final : public Variables {
 public:
  FragmentPlanner(const StoredFunction& function, const Program& program, const Fragment& fragment,
                  std::span<const Value> values, SessionState& session, FragmentPlan& made)
      : function_(function),
        program_(program),
        fragment_(fragment),
        values_(values),
        session_(session),
        made_(made) {}

  void plan_source(const FragmentPlan::Dynamic* dynamic, std::vector<EnumLiteral> kept_labels) {
    ParameterTypes parameters{.may_grow = false, .enum_literals = std::move(kept_labels)};
    if (dynamic != nullptr) {
      made_.dynamic = *dynamic;
      parameters.types = dynamic->types;
    }
    for (VariableId id = 0; dynamic == nullptr && id < program_.parameters; ++id) {
      const auto [type, domain, element_domain] = program_.variables[id].declared;
      parameters.types.push_back(type);
      if (domain != ObjectId{} || element_domain != ObjectId{})
        parameters.domains[id] = {type, static_cast<uint32_t>(domain), static_cast<uint32_t>(element_domain)};
      made_.used_variables.push_back(id);
    }
    const std::string& text = dynamic != nullptr ? dynamic->text : fragment_.text;
    const auto tree = std::make_shared<const ParseTree>(text);
    if (tree->statements().empty()) {
      made_.plan = make_plan(session_, tree, nullptr, std::move(parameters));
      return;
    }
    if (tree->statements().size() > 1) fail(sqlstate::syntax_error, "only one statement can stand here");
    const ast::Stmt& statement = tree->statements().front();
    require_allowed_in_function(statement);
    if (const auto* fetch = statement.as<ast::FetchStmt>();
        fetch != nullptr && session_.cursors.columns_of(fetch->cursor) == nullptr)
      fail(sqlstate::invalid_cursor_name, R"(cursor "{}" does not exist)", fetch->cursor);
    if (dynamic == nullptr && fragment_.use != Fragment::Use::cursor && !fragment_.is_for_cursor &&
        sole_expression(statement) != nullptr && try_expression(statement, parameters))
      return;

    made_.plan =
        make_plan(session_, tree, &statement, std::move(parameters), dynamic == nullptr ? this : nullptr);
    Plan& plan = *made_.plan;
    plan.text = text;
    plan.fingerprint = Fingerprint::of(text);
    made_.query = dynamic_cast<const Query*>(plan.command.get());
    made_.is_plain_write =
        dynamic == nullptr && !statement.is<ast::SelectStmt>() && !statement.is<ast::ExplainStmt>();
    columns_ = plan.command->columns();
    made_.position = static_cast<int32_t>(&fragment_ - program_.fragments.data());
    made_.is_unconditional = fragment_.is_unconditional;
    if (dynamic == nullptr && !plan.hints.empty())
      made_.keys_known_from = first_to_know(plan.hinted_parameters);
  }

  void plan_outputs() {
    ParameterTypes no_parameters{.may_grow = false};
    Planner planner(*made_.plan, no_parameters);
    planner_ = &planner;
    for (const ResultColumn& column : columns_.value_or(std::vector<ResultColumn>())) {
      const Expression* value = make_column(row_.size(), column.type, column.name, planner.arena());
      row_.push_back(with_domain(value, column.domain, planner.arena()));
    }
    using enum Fragment::Use;
    if (const auto* call = dynamic_cast<const ProcedureCall*>(made_.plan->command.get());
        call != nullptr && fragment_.use == discard) {
      if (function_.language == Language::plpgsql && !fragment_.text.empty()) assign_outputs_of(*call);
    } else if (fragment_.use == result) {
      made_.outputs = {result_of_row()};
    } else if (fragment_.use == into) {
      if (!columns_) fail(sqlstate::syntax_error, "INTO used with a command that cannot return data");
      assign_row();
    } else if (fragment_.use != discard && fragment_.use != cursor) {
      if (row_.size() != 1) fail(sqlstate::syntax_error, "query returned {} columns", row_.size());
      plan_value();
    }
    planner_ = nullptr;
  }

  Precedence precedence() const override { return program_.precedence; }

  const Expression* find(std::span<const std::string_view> name, bool has_other_meaning,
                         Arena& arena) override {
    const auto found = program_.find(fragment_.names, name);
    if (!found) return nullptr;
    const auto [id, parts] = *found;
    if (parts == name.size()) return reference_to(id, arena);
    if (has_other_meaning && program_.variables[id].is_record() && values_[id].is_null()) return nullptr;
    const std::vector<CompositeField> fields = own_fields_of(id);
    if (has_other_meaning && std::ranges::count(fields, name.back(), &CompositeField::name) == 0)
      return nullptr;
    const size_t position = position_of_field(id, fields, name.back());
    return make_field(reference_to(id, arena, is_held(id)), position, fields[position], arena);
  }

  std::optional<std::vector<RowMember>> expand(std::string_view name, Arena& arena) override {
    const auto found = program_.find(fragment_.names, {&name, 1});
    if (!found || !program_.variables[found->first].declared.type.is(TypeId::record)) return std::nullopt;
    const Expression* row = reference_to(found->first, arena);
    std::vector<RowMember> members;
    for (const CompositeField& field : fields_of_variable(found->first))
      members.push_back({field.name, make_field(row, members.size(), field, arena)});
    return members;
  }

 private:
  int32_t first_to_know(std::span<const VariableId> variables) const {
    const auto is_input = [&](VariableId id) { return std::ranges::count(program_.inputs, id) > 0; };
    const auto is_needed = [&](const Target& target) {
      return std::ranges::count(variables, target.variable) > 0;
    };
    const int32_t earliest = std::ranges::all_of(variables, is_input) ? 0 : fragment_.loop_start;
    int32_t first = made_.position;
    while (first > earliest && std::ranges::none_of(program_.fragments[first - 1].targets, is_needed))
      --first;
    return first;
  }

  bool try_expression(const ast::Stmt& statement, ParameterTypes parameters) try {
    auto plan = std::make_shared<Plan>();
    session_.set_context_of(*plan);
    plan->enum_literals = parameters.enum_literals;
    Planner planner(*plan, parameters);
    planner.set_variables(this);
    planner.set_firing(session_.firing());
    const Names none;
    const Expression* value = Clause(planner, none, "an expression").bind(*sole_expression(statement));
    // A literal is read once, as the type that it is meant for.
    if (const Type wanted = wanted_type(); value->type.is(TypeId::unknown) && !wanted.is(TypeId::unknown)) {
      value = planner.binder().coerce(value, wanted, Coercion::assignment);
    }
    value = planner.fold(planner.binder().resolve(value));
    if (plan->slots > 0 || plan->needs_view || planner.binder().looks_up_objects()) return false;
    // Only the start of a statement asks whether the running function may trust these.
    if (!plan->displacing_functions.empty()) return false;
    made_.plan = std::move(plan);
    made_.expression = value;
    columns_ = {{{ast::column_name(statement.as<ast::SelectStmt>()->targets.front()), value->type}}};
    columns_->front().domain = value->domain;
    columns_->front().element_domain = value->element_domain;
    return true;
  } catch (const SqlError& error) {
    if (!Clause::needs_query(error)) throw;
    return false;
  }

  // Unknown unless the fragment gives one value, for a whole variable or a result.
  Type wanted_type() const {
    if (fragment_.use == Fragment::Use::result)
      return program_.result_shape.empty() ? program_.result.type : Type();
    if (fragment_.use != Fragment::Use::assign) return fragment_.type.type;
    const Target& target = fragment_.targets.front();
    return target.field.empty() && !target.subscript ? program_.variables[target.variable].declared.type
                                                     : Type();
  }

  const Expression* reference_to(VariableId id, Arena& arena, bool to_held_row = false) {
    const VariableId place = to_held_row ? place_of_held_row(program_, id) : id;
    made_.used_variables.push_back(place);
    const auto [type, domain, element_domain] = program_.variables[id].declared;
    return make_node({.kind = ExpressionKind::parameter,
                      .index = place,
                      .type = type,
                      .domain = static_cast<uint32_t>(domain),
                      .element_domain = static_cast<uint32_t>(element_domain)},
                     {}, arena);
  }

  std::vector<CompositeField> fields_of_variable(VariableId id) {
    const Variable& variable = program_.variables[id];
    if (!variable.is_record()) {
      const std::vector<CompositeField> present =
          session_.catalog.row_fields(variable.declared.type);  // FR4.
      return present.empty() ? RowShape(variable.shape).fields() : present;
    }
    if (values_[id].is_null())
      fail(sqlstate::object_not_in_prerequisite_state, R"(record "{}" is not assigned yet)", variable.name);
    return RowShape(assume_shape(id)).fields();
  }

  // Those that can be named (FR4).
  std::vector<CompositeField> own_fields_of(VariableId id) {
    return is_held(id) ? RowShape(assume_shape(place_of_held_row(program_, id))).fields()
                       : fields_of_variable(id);
  }

  bool is_held(VariableId id) {
    const VariableId place = place_of_held_row(program_, id);
    return place < values_.size() && !program_.variables[id].declared.type.is_array &&
           !assume_shape(place).empty();
  }

  std::string_view assume_shape(VariableId place) {
    const std::string_view shape = shape_of(values_[place]);
    if (std::ranges::count(made_.assumptions, place, &FragmentPlan::Assumption::record) == 0)
      made_.assumptions.push_back({place, std::string(shape)});
    return shape;
  }

  size_t position_of_field(VariableId id, std::span<const CompositeField> fields,
                           std::string_view name) const {
    const auto found = std::ranges::find(fields, name, &CompositeField::name);
    if (found != fields.end()) return found - fields.begin();
    fail(sqlstate::undefined_column, R"(record "{}" has no field "{}")", program_.variables[id].name, name);
  }

  // As an assignment does, and through text where SQL has no such cast.
  const Expression* convert(const Expression* value, const DeclaredType& declared) {
    Binder& binder = planner_->binder();
    const Expression* converted = binder.coerce(value, declared.type, Coercion::assignment);
    if (converted == nullptr) {
      const bool is_row = value->type.is(TypeId::record);
      if (declared.type.is(TypeId::record) && !is_row &&
          (declared.type == TypeId::record || fragment_.use == Fragment::Use::value)) {
        fail(sqlstate::datatype_mismatch, "cannot use a value of type {} as a row", to_string(value->type));
      }
      const Type between = is_row && declared.type.is(TypeId::record) ? TypeId::record : TypeId::text;
      converted = binder.coerce(binder.coerce(value, between, Coercion::explicit_cast), declared.type,
                                Coercion::explicit_cast);
    }
    converted = planner_->constrain_elements(converted, static_cast<uint32_t>(declared.element_domain));
    // A value that has the domain may be a missing element, or the NULL of an outer join.
    const bool fits = value->domain == static_cast<uint32_t>(declared.domain);
    if (declared.domain == ObjectId{} || fits) return converted;
    if (const Object* domain = planner_->schema().holder_of(declared.domain))
      planner_->plan().found_by_path.insert(domain);
    const Names none;
    return Clause(*planner_, none, "an assignment")
        .constrain(converted, static_cast<uint32_t>(declared.domain));
  }

  const Expression* column_or_null(size_t position, Type type) {
    return position < row_.size() ? row_[position] : make_constant(type, Value::null(), planner_->arena());
  }

  // Adds the target, and gives its type.
  DeclaredType bind(const Target& target) {
    DeclaredType declared = program_.variables[target.variable].declared;
    FragmentPlan::BoundTarget& bound =
        made_.targets.emplace_back(target.variable, std::nullopt, target.subscript);
    if (!target.field.empty()) {
      const std::vector<CompositeField> fields = own_fields_of(target.variable);
      bound.is_held = is_held(target.variable);
      bound.field = position_of_field(target.variable, fields, target.field);
      bound.shape = RowShape::encode(fields);
      declared = {fields[*bound.field].type, ObjectId{fields[*bound.field].domain}};
    }
    if (!target.subscript) return declared;
    reject(declared.type.is(TypeId::jsonb), "assigning to a subscript of jsonb");
    if (!declared.type.is_array)
      fail(sqlstate::datatype_mismatch, "cannot subscript type {} because it does not support subscripting",
           to_string(declared.type));
    reject(declared.domain != ObjectId{} && !bound.field, "assigning to an element of a domain");
    bound.array_check = planner_->domain_check(declared.type, static_cast<uint32_t>(declared.domain));
    return {declared.type.element(), declared.element_domain};
  }

  void plan_value() {
    const Expression* value = row_.front();
    if (fragment_.use == Fragment::Use::value) {
      made_.outputs = {fragment_.type.type.is(TypeId::unknown) ? value : convert(value, fragment_.type)};
      return;
    }
    if (fragment_.use == Fragment::Use::elements) {
      if (!value->type.is_array)
        fail(sqlstate::datatype_mismatch, "FOREACH expression must yield an array, not type {}",
             to_string(value->type));
      value = with_domain(make_column(0, element_type(value->type), "", planner_->arena()),
                          columns_->front().element_domain, planner_->arena());
    }
    if (fragment_.targets.size() == 1) {
      made_.outputs = {convert(value, bind(fragment_.targets.front()))};
      return;
    }
    reject(value->type == TypeId::record, "FOREACH with several variables over anonymous rows");
    row_.clear();
    for (const CompositeField& field : planner_->binder().fields_in(*value))
      row_.push_back(make_field(value, row_.size(), field, planner_->arena()));
    assign_row();
  }

  // Columns beyond the targets are dropped, and targets beyond the columns get NULL.
  void assign_row() {
    const Target& first = fragment_.targets.front();
    const Variable& variable = program_.variables[first.variable];
    if (fragment_.targets.size() == 1 && first.field.empty() && variable.declared.type.is(TypeId::record)) {
      const std::string shape =
          variable.shape.empty() ? "" : RowShape::encode(fields_of_variable(first.variable));
      made_.outputs = {pack_row(bind(first).type, shape)};
      return;
    }
    for (const Target& target : fragment_.targets) {
      const DeclaredType declared = bind(target);
      const Expression* value = column_or_null(made_.outputs.size(), declared.type);
      made_.outputs.push_back(convert(value, declared));
      if (value->domain != 0 && ObjectId{value->domain} == declared.domain) {
        made_.checks_without_row.push_back(
            convert(make_column(value->index, value->type, "", planner_->arena()), declared));
      }
    }
  }

  // Without a shape, the row has the names and types of the columns.
  const Expression* pack_row(Type type, std::string_view shape) {
    std::vector<CompositeField> fields;
    for (const Expression* column : row_) fields.push_back({column->name, column->type, column->domain});
    if (!shape.empty()) fields = RowShape(shape).fields();
    std::vector<const Expression*> values;
    for (const CompositeField& field : fields)
      values.push_back(
          convert_field(column_or_null(values.size(), field.type), {field.type, ObjectId{field.domain}}));
    return make_row(type, fields, values, planner_->arena());
  }

  // A value that has the domain already is not checked, since an outer join may have made it NULL. Nor is a
  // NULL for a variable, which may stand for no row.
  const Expression* convert_field(const Expression* value, const DeclaredType& declared) {
    const Expression* unchecked = convert(value, {declared.type});
    if (declared.domain == ObjectId{} || value->domain == static_cast<uint32_t>(declared.domain))
      return unchecked;
    const Expression* checked = convert(value, declared);
    if (fragment_.use == Fragment::Use::result) return checked;
    const Expression* is_null = make_null_test(ExpressionKind::is_null, unchecked, planner_->arena());
    return make_case(declared.type, std::array{is_null, unchecked, checked}, planner_->arena());
  }

  const Expression* result_of_row() {
    const Type type = program_.result.type;
    std::vector<CompositeField> fields{{"", type}};
    if (!program_.result_shape.empty()) fields = RowShape(program_.result_shape).fields();
    const bool is_whole =
        row_.size() == 1 && row_.front()->type.is(TypeId::record) && !function_.is_procedure;
    const bool packs = type.is(TypeId::record) && !is_whole;
    if (!packs) fields = {{"", type}};
    const auto converts = [](const Expression* column, const CompositeField& field) {
      // A bare literal or NULL has become text by now.
      return column->type == TypeId::text || can_cast(column->type, field.type, Coercion::assignment);
    };
    if (!columns_ || (type != TypeId::record && !std::ranges::equal(row_, fields, converts))) {
      if (packs && type.has_named_rows() && session_.catalog.row_fields(type).size() > fields.size())
        fail(sqlstate::serialization_failure,
             "the function's result type has gained a column during the call");
      if (function_.language == Language::plpgsql)
        fail(sqlstate::datatype_mismatch, "structure of query does not match function result type");
      fail(sqlstate::invalid_function_definition, "return type mismatch in function declared to return {}",
           to_string(type));
    }
    if (packs) return pack_row(type, program_.result_shape);
    return convert(row_.front(),
                   {type.is(TypeId::record) ? type.unmodified() : type, program_.result.domain});
  }

  void assign_outputs_of(const ProcedureCall& call) {
    for (const Expression* argument : call.outputs()) {
      const Expression* column = row_[made_.outputs.size()];
      if (argument == nullptr || argument->kind != ExpressionKind::parameter ||
          program_.variables[argument->index].is_constant) {
        fail(sqlstate::syntax_error,
             R"(procedure parameter "{}" is an output parameter but corresponding argument is not writable)",
             column->name);
      }
      made_.outputs.push_back(convert(column, bind({argument->index})));
    }
  }

  const StoredFunction& function_;
  const Program& program_;
  const Fragment& fragment_;
  const std::span<const Value> values_;
  SessionState& session_;
  FragmentPlan& made_;
  ResultColumns columns_;
  Planner* planner_ = nullptr;  // These two are for plan_outputs().
  std::vector<const Expression*> row_;
};

}  // namespace

bool FragmentPlan::fits(std::span<const Value> variables) const {
  return std::ranges::all_of(assumptions, [&](const Assumption& assumed) {
    return shape_of(variables[assumed.record]) == assumed.shape;
  });
}

bool FragmentPlan::expect_run() const {
  if (is_unconditional) return true;
  const int before = credit.load(std::memory_order_relaxed);
  if (before > 0) credit.store(before - 1, std::memory_order_relaxed);
  return before > 0;
}

bool FragmentPlan::note_run() const {
  constexpr int earned = 3;
  constexpr int most_credit = 4 * earned;
  if (is_unconditional) return true;
  const int before = credit.load(std::memory_order_relaxed);
  if (before <= most_credit - earned) credit.store(before + earned, std::memory_order_relaxed);
  return before > 0;
}

std::unique_ptr<FragmentPlan> plan_fragment(const StoredFunction& function, const Program& program,
                                            const Fragment& fragment, std::span<const Value> variables,
                                            const FragmentPlan::Dynamic* dynamic,
                                            std::vector<EnumLiteral> kept_labels, SessionState& session) {
  auto made = std::make_unique<FragmentPlan>();
  FragmentPlanner planner(function, program, fragment, variables, session, *made);
  planner.plan_source(dynamic, std::move(kept_labels));
  planner.plan_outputs();
  return made;
}

}  // namespace spillway::sql::procedural
