#include "sql/executor/operators/sort.h"

#include <fmt/format.h>

#include "sql/executor/explanation.h"
#include "sql/executor/operators/sorter.h"
#include "sql/expression/tree.h"

namespace spillway::sql {
namespace {

class SortRows final : public Rows {
 public:
  SortRows(const Sort& sort, Execution& execution) : sort_(sort), execution_(execution) {}

  void start() override { sorter_.reset(); }

  bool next() override {
    if (!sorter_) {
      read_input();
      sorter_->finish();  // Only now, so that the merge has the memory of the input's buffers.
    }
    if (!sorter_->next()) return false;
    unpack_slots(sorter_->record().payload, sort_.slots, execution_.frame());
    return true;
  }

 private:
  void read_input() {
    sorter_.emplace(execution_, sort_.window.evaluate(execution_).end, sort_.keeps_ties);
    const std::unique_ptr<Rows> input = sort_.input->open(execution_);
    Evaluation evaluate(execution_);
    std::string key;
    std::string packed;
    for (input->start(); input->next(); evaluate.reset()) {
      key.clear();
      for (const KeyPart& part : sort_.key) append_key(part.field, evaluate(*part.value), key);
      if (!sorter_->wants(key)) continue;
      pack_slots(execution_.frame(), sort_.slots, packed);
      sorter_->add(key, packed);
    }
  }

  const Sort& sort_;
  Execution& execution_;
  std::optional<Sorter> sorter_;
};

std::string describe(const KeyPart& part) {
  const std::string_view nulls = part.field.nulls_first ? " NULLS FIRST" : " NULLS LAST";
  return fmt::format("{}{}{}", to_string(*part.value), part.field.descending ? " DESC" : "",
                     part.field.nulls_first == part.field.descending ? "" : nulls);
}

}  // namespace

std::unique_ptr<Rows> Sort::make_rows(Execution& execution) const {
  return std::make_unique<SortRows>(*this, execution);
}

void Sort::explain(Explanation& explanation) const {
  std::vector<std::string> parts;
  for (const KeyPart& part : key) parts.push_back(describe(part));
  explanation.step("Sort");
  explanation.detail("Sort Key", fmt::format("{}", fmt::join(parts, ", ")));
  explanation.input(*input);
}

}  // namespace spillway::sql
