#include "sql/executor/operators/alternatives.h"

#include <algorithm>

#include "sql/executor/explanation.h"

namespace spillway::sql {
namespace {

class AlternativeRows final : public Rows {
 public:
  AlternativeRows(const Alternatives& plan, Execution& execution)
      : plan_(plan), execution_(execution), evaluation_(execution) {}

  void start() override { begin_part(0); }

  bool next() override {
    while (true) {
      while (scan_->next()) {
        if (!was_given_before()) return true;
      }
      if (part_ + 1 == plan_.scans.size()) return false;
      begin_part(part_ + 1);
    }
  }

 private:
  void begin_part(size_t part) {
    part_ = part;
    scan_ = plan_.scans[part]->open(execution_);
    scan_->start();
  }

  bool was_given_before() {
    evaluation_.reset();
    return std::ranges::any_of(plan_.parts.first(part_),
                               [&](const Expression* part) { return evaluation_.holds(part); });
  }

  const Alternatives& plan_;
  Execution& execution_;
  Evaluation evaluation_;
  size_t part_ = 0;
  std::unique_ptr<Rows> scan_;
};

}  // namespace

std::unique_ptr<Rows> Alternatives::make_rows(Execution& execution) const {
  return std::make_unique<AlternativeRows>(*this, execution);
}

void Alternatives::explain(Explanation& explanation) const {
  explanation.step("Append");
  for (const OperatorPointer& scan : scans) explanation.input(*scan);
}

}  // namespace spillway::sql
