// TableDraft is a table's definition while CREATE or ALTER is changing it. It checks each change
// and names what has no name, as PostgreSQL does. Only new sequences are stored before create() or alter().
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <string>
#include <vector>

#include "sql/catalog/table.h"
#include "sql/ddl/row_conversion.h"
#include "sql/ddl/sequence_options.h"
#include "sql/executor/execution.h"
#include "sql/planner/planner.h"

namespace spillway::sql {

class TableDraft {
 public:
  // The caller has claimed the name.
  TableDraft(Execution& execution, ObjectId name_space, std::string_view new_name);
  // The caller has locked the table.
  TableDraft(Execution& execution, std::shared_ptr<const Table> old);

  const Table& table() const { return table_; }
  void set_unlogged(bool is_unlogged) { table_.is_unlogged = is_unlogged; }
  void set_on_commit(std::optional<ast::OnCommit> action);

  void add_column(const ast::ColumnDef& definition);
  void add_plain_column(std::string_view name, Type type, ObjectId domain);  // To a new table.
  void add_columns_like(const ast::LikeClause& like);                        // table_draft_like.cc
  // It takes effect at the end, since it may name columns that come later.
  void add_constraint(const ast::ConstraintDef& constraint) { constraints_.push_back(&constraint); }
  // False if its name is taken, and it may be (table_draft_indexes.cc).
  bool add_index(const ast::CreateIndexStmt& statement);

  // ---- For a table that exists (table_draft_changes.cc)

  void drop_column(const ast::DropColumn& drop);
  void rename_column(std::string_view old_name, std::string_view new_name);
  void set_type(const ast::SetColumnType& change);
  void set_default(const ast::SetColumnDefault& change);
  void set_not_null(const ast::SetColumnNotNull& change);
  bool has_constraint(std::string_view name) const;
  void drop_constraint(const ast::DropConstraint& drop);
  void rename_constraint(std::string_view old_name, std::string_view new_name);
  // It takes effect at the end, since it may name a constraint of the same statement.
  void validate_constraint(std::string_view name) { validations_.push_back(name); }
  // No name stands for all but the primary key, which is the table itself.
  void rebuild_indexes(std::string_view name);
  void rename_table(std::string_view name);
  void rename_index(std::string_view old_name, std::string_view new_name);

  void set_deferrable(const ast::SetDeferrable& change);
  // `value` is over the old row, and has the column's type.
  void convert_values(size_t position, const Expression* value) { origins_[position].value = value; }
  // Calls `respell` with each stored text, and the way to bind it.
  using TextBinder = absl::FunctionRef<void(const ast::Expr&, Planner&)>;
  void respell_texts(absl::FunctionRef<void(std::string&, TextBinder)> respell);

  // ---- Generated columns (table_draft_generated.cc)

  void drop_expression(const ast::DropExpression& change);

  // ---- Identity columns (table_draft_sequences.cc)

  void add_identity(const ast::AddIdentity& change);
  void set_identity(const ast::SetIdentity& change);
  void drop_identity(const ast::DropIdentity& change);

  // ---- Partitioned tables (table_draft_partitions.cc)

  void set_partition_key(const ast::PartitionKeyDef& key);  // Of a new table.
  // For ONLY: its partitions get no copies of them.
  void leave_new_indexes_invalid() { are_new_indexes_valid_ = false; }

  // ---- Partitions, whose table is `whole` (the same file)

  void inherit_column(const Column& column);
  void add_column_options(const ast::ColumnDef& options);  // To a new one.
  // It has the table's columns.
  void attach_to(const Table& whole, const PartitionBound& bound);
  void attach_index(std::string_view name, const Table& whole, const Index& index);
  void detach();
  void drop_copies_missing_in(const Table& whole, bool cascade);
  // Copies the constraints and indexes that the table lacked `before`, unless it has their like already.
  void inherit_parts(const Table& whole, const Table& before);
  bool has_unchecked_keys() const { return !unchecked_keys_.empty(); }

  // ---- These bring the rows and indexes into line, and store the definition

  void create();
  // `when_stored` runs before anything is dropped that depends on what the table has lost.
  void alter(std::string_view command, LockMode final_mode, absl::FunctionRef<void()> when_stored = [] {});

 private:
  void follow_schema();
  bool changes_columns() const;
  void make_room_for(std::string_view column);
  // Without an identity, it is for a serial column.
  void add_sequence(size_t position, const ast::IdentityDef* identity);
  const Sequence& identity_sequence(ObjectId id) const;
  void alter_sequence_later(ObjectId sequence, SequenceOptions options);
  bool is_being_dropped(const Object& object) const;
  std::vector<ExternalLock> locks_of_changed_sequences() const;
  void settle_dependents(const std::shared_ptr<const Schema>& before);
  void store();
  void add_constraints();
  void validate_constraints();
  void add_check(const ast::ConstraintDef& constraint);
  // `part_names` make its name, if it has none.
  void insert_index(Index index, std::vector<std::string> part_names);
  IndexColumn read_index_part(const ast::IndexItem& item, const Index& index);
  std::vector<uint16_t> positions_of(ast::Identifiers columns) const;
  void settle_key_types(Index& index);
  void add_key(const ast::ConstraintDef& constraint);
  void require_no_primary_key() const;
  void adopt_index(const ast::ConstraintDef& constraint);
  void copy_index(Index copy, const Table& original);
  void copy_parts_of_models();
  // table_draft_generated.cc
  void set_generation(size_t position, const ast::Expr& written);
  const Expression* generated_from_old_row(size_t position);
  std::vector<std::string> columns_generated_from(std::string_view column);
  // table_draft_partitions.cc
  void require_partition_key_in(const Index& index) const;
  void require_outside_partition_key(size_t position, std::string_view verb) const;
  void inherit_check(const Check& check);
  void inherit_index(const Index& index);
  void inherit_foreign_key(const ForeignKey& key, const Table& whole);
  bool can_stand_for(const Index& own, const Index& index);
  bool mean_the_same(const std::string& own_text, std::string text);
  // table_draft_foreign_keys.cc
  void add_foreign_key(const ast::ConstraintDef& constraint);
  std::shared_ptr<const Table> lock_parent(const ast::ObjectName& name);
  void validate_before_locking();
  void settle_foreign_keys(ObjectId table);
  std::vector<IndexColumn> key_columns(const ast::ConstraintDef& constraint) const;

  void rename_in_expressions(std::string_view old_name, std::string_view new_name);
  std::string text_of_default(const ast::Expr& written, const Column& column);

  void spell_out_types(size_t position);
  void spell_out_default(Column& column);
  [[noreturn]] void fail_undefined_constraint(std::string_view name) const;
  void require_unused_column_name(std::string_view name) const;
  [[noreturn]] void fail_duplicate_constraint(std::string_view name) const;
  bool try_claim(std::string_view name);
  void claim(std::string_view name);
  std::string choose_name(std::string_view middle, std::string_view label, bool is_relation);

  Execution& execution_;
  std::shared_ptr<const Table> old_;
  Table table_;
  std::vector<const ast::ConstraintDef*> constraints_;
  // Those of a new table, by column. They are read at the end, since one may name a later column's sequence.
  std::vector<std::pair<size_t, const ast::Expr*>> defaults_;
  std::vector<std::string_view> validations_;
  std::vector<std::pair<const ast::LikeClause*, std::shared_ptr<const Table>>> models_;
  bool are_new_indexes_valid_ = true;
  // These take effect on other objects only at the end, once the table is locked exclusively.
  struct Dropped {
    ObjectAddress address;  // A column, an index, or the sequence of an identity.
    bool cascade;
    std::string what;
  };
  std::vector<Dropped> dropped_;
  std::vector<std::pair<ObjectId, SequenceOptions>> altered_sequences_;
  std::vector<ObjectAddress> retyped_columns_;
  std::vector<ObjectId> unchecked_keys_;  // Foreign keys that the rows have yet to be checked against.
  std::vector<ColumnOrigin> origins_;     // One for each column, if the table exists.

  // Defaults and checks are bound once here, to find their mistakes.
  Plan scratch_;
  ParameterTypes no_parameters_{.may_grow = false};
  Planner planner_{scratch_, no_parameters_};
};

// What a part of an index adds to the name of one that was given none.
std::string name_of_index_key(const ast::Expr& key);

// WITH (...) after a table or an index.
void check_storage_options(ast::List<ast::Option> options);

}  // namespace spillway::sql
