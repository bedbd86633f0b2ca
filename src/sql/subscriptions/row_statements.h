// RowStatements turns the changes of one of the publisher's tables into prepared statements, each of which must
// change exactly one row. It is for one definition of the local table.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "sql/session/session.h"
#include "sql/subscriptions/messages.h"

namespace spillway::sql {

class RowStatements {
 public:
  RowStatements(const RelationMessage& source, std::shared_ptr<const Table> table);

  const std::shared_ptr<const Table>& table() const { return table_; }

  // Fills in the parameters, and gives the statement if it has been prepared.
  Statement* find(const RowMessage& change, std::vector<RawParameter>& parameters);
  // For the change that find() was last given. It may end the life of the statements that were found before.
  Statement& prepare(Session& session);
  // Such as "(id)=(7)", for a row that is missing.
  std::string describe_key(const RowMessage& change) const;

 private:
  // What a statement does with a column.
  enum class Use : char { none = '-', value = 'v', null = 'n' };

  std::string condition(Bytes uses, size_t& parameters) const;
  std::string text_of_shape() const;

  const SourceTable source_;
  const std::shared_ptr<const Table> table_;
  std::vector<bool> is_key_;
  bool is_key_unique_ = true;  // Otherwise the whole row is the key, and there may be equal rows.
  std::string
      shape_;  // The action, then a Use for each column that is written, then one for each that is compared.
  std::map<std::string, std::shared_ptr<Statement>> by_shape_;
};

}  // namespace spillway::sql
