// Plan is a statement ready to run, with everything that its command points at. It is immutable.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string_view>
#include <vector>

#include "spillway/transaction.h"
#include "sql/catalog/schema.h"
#include "sql/catalog/search_path.h"
#include "sql/executor/command.h"
#include "sql/executor/key_search.h"
#include "sql/executor/plan_variants.h"
#include "sql/executor/reference.h"
#include "sql/expression/expression.h"
#include "sql/parser/fingerprint.h"
#include "sql/parser/parser.h"
#include "sql/rows/index_format.h"
#include "sql/state/requirements.h"
#include "sql/state/session_profile.h"
#include "sql/types/enumeration.h"

namespace spillway::sql {

struct StoredFunction;
class FunctionRunner;
class OperationList;
class PartitionMap;
class SystemCatalog;
struct SystemRelation;

struct DomainParameter {
  uint32_t index;
  uint32_t domain;          // Zero for a row whose fields have domains.
  const Expression* check;  // It fails if the value does not fit the domain.
};

// A call of a stored function, whose own keys may follow from the parameters.
struct CallHint {
  const StoredFunction* function = nullptr;
  std::vector<const Expression*> arguments;  // Null for those that cannot be known ahead.
};

struct Plan : std::enable_shared_from_this<Plan> {
  void add_hints_to(KeyBatch& keys, std::span<const Value> parameters) const;
  bool has_hints() const { return !hints.empty() || call_hint.function != nullptr; }
  // False unless those are all the keys that the function would fetch on entry.
  bool add_keys_of_call_to(KeyBatch& keys, std::span<const Value> parameters,
                           const FunctionRunner& functions) const;

  // Whether the parts that would be constants, if the parameters were, can be computed without an error.
  bool folds_cleanly(std::span<const Value> parameters) const;

  // As a client would declare them, so with type_to_look_up() for a domain.
  std::vector<Type> declared_parameter_types() const;
  StatementDefinition define() const {
    return {text, declared_parameter_types(), command->columns(), std::nullopt, enum_literals};
  }
  std::vector<ObjectId> relations() const;  // Its tables and views.
  // Whether PostgreSQL would keep what the statement's literals were read as: the search path is the same,
  // and no table or view of the plan has been altered, unless by the renaming of an enum's values.
  bool keeps_literals(const Schema& later, const SearchPath& path) const;

  // For a simple index, or one that the planner has been asked about.
  IndexFormat format_of(const Table& table, const Index& index) const {
    return index.is_simple() ? IndexFormat(table, index) : index_formats.at(&index);
  }

  std::shared_ptr<const Schema> schema;
  const SystemCatalog* system_catalog = nullptr;  // Null if it only binds the definitions of a table.
  std::shared_ptr<const ParseTree> parse_tree;
  Arena arena;
  size_t bytes = 0;  // What making it took, by which the plan cache limits its size.
  std::vector<std::unique_ptr<Subquery>> subqueries;
  std::vector<EnumLiteral> enum_literals;
  std::vector<std::unique_ptr<External>> externals;
  std::vector<std::shared_ptr<const SystemRelation>> computed_relations;  // Sequences and transition tables.
  std::vector<std::shared_ptr<const Object>> function_instances;
  // Those that it calls in place of built-in ones (SessionRights::require_trust_in).
  std::vector<const StoredFunction*> displacing_functions;

  std::string text;
  // Of a short statement that Parse has made, so that the profiles of all sessions share it.
  std::shared_ptr<const StatementDefinition> definition;
  std::map<const Index*, IndexFormat> index_formats;  // Of those that are not simple.
  std::map<ObjectId, Reference> references;
  std::vector<std::unique_ptr<ReferentialAction>> referential_actions;
  Fingerprint fingerprint;
  std::unique_ptr<Command> command;
  std::shared_ptr<const OperationList> operations;  // If it has them, they are tried before the command.
  std::unique_ptr<PlanVariants> variants;           // If it has any, one of them runs in its place.
  std::vector<Assumption> assumptions;              // Of a variant.
  std::vector<Type> parameter_types;                // Of their values.
  std::vector<DomainParameter> domain_parameters;
  // Casts to regclass and its kin. An unknown name fails the statement even if no row needs it.
  std::vector<const Expression*> name_lookups;
  size_t slots = 0;
  std::vector<TreeId> tables;          // To be locked before it runs.
  std::vector<TreeId> written_tables;  // Those of them whose rows it may change or lock.
  std::vector<uint32_t> changed_rows;  // The first slots of the rows that it scans to update or delete them.
  std::vector<const StoredView*> views;  // To be locked too.
  std::vector<Requirement> requirements;
  mutable Approvals approvals;
  std::vector<const Expression*> foldable;
  std::vector<std::shared_ptr<PartitionMap>> partition_maps;  // Of the partitioned tables that it uses.
  std::vector<KeyHint> hints;                                 // Known from the parameters alone.
  CallHint call_hint;
  std::vector<uint32_t> hinted_parameters;  // Those that the hints use.
  std::string_view writes_as;  // "UPDATE" and the like, if a read-only transaction must refuse it.
  bool changes_rows = false;   // It has an INSERT, UPDATE, DELETE or MERGE.
  bool needs_view = false;
  // It calls a stored function or fires a trigger, whose statements may read and write any table. So it runs
  // only on the task of its session, and each row is written whole before the next is computed.
  bool calls_functions = false;
  bool is_volatile = false;        // Some value in its text is.
  bool has_time_literals = false;  // Such as 'today', whose meaning depends on the time or its zone.
  SearchPath search_path;          // As it was when it was made.
  bool is_reusable = true;         // Otherwise it depends on the state of its session.
  bool needs_no_portal = false;    // It neither reads from the client nor closes statements or portals.
  bool is_query = false;           // It fixes the transaction's isolation level.
  bool frees_memory = false;       // It may run on a connection that has more than its share.
  bool ends_failed_block = false;  // It may run in a transaction that has failed.

  // For OS3 in owner_scope.h: the objects with stored expressions that it names without a schema.
  std::set<const Object*> found_by_path;
  // The functions and sequences that its defaults, checks and triggers use. Null is a built-in with effects.
  std::set<const Object*> used_by_stored_code;
};

}  // namespace spillway::sql
