#include "sql/executor/operators/inverted_scan.h"

#include <algorithm>
#include <set>

#include "base/units.h"
#include "sql/catalog/engine_errors.h"
#include "sql/executor/explanation.h"
#include "sql/executor/operators/lookahead.h"
#include "sql/executor/workspace.h"
#include "sql/rows/index_format.h"
#include "sql/settings/settings.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {
namespace {

// The keys of the rows that have one term, ascending.
class PostingList {
 public:
  PostingList(const View& view, TreeId tree, IndexTerm term) : view_(view), tree_(tree), term_(term) {}

  // Goes on to the first row that is not before this key. False if there is none.
  bool seek(Bytes row) {
    constexpr int steps_worth_a_descent = 24;
    for (int steps = 0; cursor_ && steps < steps_worth_a_descent; ++steps) {
      if (row_key() >= row) return true;
      if (!step()) return false;
    }
    cursor_.reset();
    cursor_.emplace(or_fail(view_.scan(tree_, TermRange(term_, row).keys())));
    return step();
  }

  bool step() { return or_fail(cursor_->next()); }
  Bytes row_key() const { return row_key_after_term(cursor_->key()); }

 private:
  const View& view_;
  const TreeId tree_;
  const IndexTerm term_;
  std::optional<Cursor> cursor_;
};

// The keys of the rows that have all of some terms. Each list in turn skips to where the one before has got,
// so the work goes by the rarest term, whichever that is.
class TermIntersection {
 public:
  TermIntersection(const View& view, TreeId tree, const IndexTerms& terms) {
    lists_.reserve(terms.size());
    for (const IndexTerm term : terms) lists_.emplace_back(view, tree, term);
  }

  // Not to be called again after false.
  bool next() {
    if (!(std::exchange(has_begun_, true) ? lists_.front().step() : lists_.front().seek({}))) return false;
    row_key_ = lists_.front().row_key();
    for (size_t agreeing = 1, turn = 1; agreeing < lists_.size(); turn = (turn + 1) % lists_.size()) {
      check_for_interrupts();
      if (!lists_[turn].seek(row_key_)) return false;
      if (lists_[turn].row_key() == row_key_) {
        ++agreeing;
      } else {
        row_key_ = lists_[turn].row_key();
        agreeing = 1;
      }
    }
    return true;
  }

  Bytes row_key() const { return row_key_; }

 private:
  std::vector<PostingList> lists_;
  std::string row_key_;
  bool has_begun_ = false;
};

// There is one pass for each term of which a row needs any. So a list of thousands needs no more cursors than
// a list of two.
class InvertedRows final : public Rows {
 public:
  InvertedRows(const InvertedScan& plan, Execution& execution)
      : plan_(plan),
        scan_(*plan.whole_table),
        tree_(plan.search.index->tree),
        execution_(execution),
        evaluation_(execution) {}

  void start() override {
    evaluation_.reset();
    whole_table_.reset();
    intersection_.reset();
    repeated_rows_.clear();
    passes_begun_ = taken_ = batch_size_ = repeated_bytes_ = 0;
    sought_ = plan_.search.compute(evaluation_.context());
    if (sought_.narrows_nothing()) {  // IV3.
      whole_table_ = scan_.open(execution_);
      return whole_table_->start();
    }
    if (!turn_) turn_ = execution_.workspace().scan_queue().wait_for_turn(execution_.settings().user());
    keep_rarest_terms();
  }

  bool next() override {
    if (whole_table_) return whole_table_->next();
    while (taken_ < batch_size_ || read_batch()) {
      check_for_interrupts();
      const Candidate& candidate = batch_[taken_++];
      if (repeated_rows_.contains(candidate.row_key)) continue;
      if (!or_fail(execution_.view().get(scan_.tree(), candidate.row_key, value_,
                                         parts_left_out(execution_, scan_.unwanted_parts),
                                         columns_shown(scan_, execution_))))
        fail_stray_entry(*scan_.slots.table, *plan_.search.index);
      scan_.load_row(candidate.row_key, value_, execution_.frame());
      evaluation_.reset();
      if (was_in_a_pass_before(candidate.pass)) {
        note_repeated(candidate.row_key);
      } else if (evaluation_.holds(scan_.filter)) {  // IV1.
        return true;
      }
    }
    return false;
  }

 private:
  struct Candidate {
    std::string row_key;
    size_t pass;
  };

  // Each takes a cursor. The filter sees to the others.
  void keep_rarest_terms() {
    constexpr size_t most_lists = 8;
    constexpr size_t most_compared = 64;
    if (sought_.all.size() <= most_lists) return;
    std::vector<std::pair<double, IndexTerm>> counted;
    for (const IndexTerm term : std::span(sought_.all).first(std::min(sought_.all.size(), most_compared)))
      counted.emplace_back(estimate_rows_with(term, tree_, execution_.transaction()), term);
    std::ranges::sort(counted);
    sought_.all.resize(most_lists);
    for (size_t i = 0; i < most_lists; ++i) sought_.all[i] = counted[i].second;
  }

  bool find_next_key() {
    const size_t passes = sought_.is_hopeless ? 0 : std::max<size_t>(sought_.any.size(), 1);
    while (!intersection_ || !intersection_->next()) {
      check_for_interrupts();
      intersection_.reset();
      if (passes_begun_ == passes) return false;
      IndexTerms terms = sought_.all;
      if (!sought_.any.empty()) terms.push_back(sought_.any[passes_begun_]);
      ++passes_begun_;
      intersection_.emplace(execution_.view(), tree_, terms);
    }
    return true;
  }

  // The first batches are small for the sake of a LIMIT.
  bool read_batch() {
    const size_t wanted = next_batch_size(batch_size_);
    if (batch_.size() < wanted) batch_.resize(wanted);
    KeyBatch rows(execution_.transaction(), wanted);
    for (taken_ = batch_size_ = 0; batch_size_ < wanted && find_next_key(); ++batch_size_) {
      batch_[batch_size_].row_key = intersection_->row_key();
      batch_[batch_size_].pass = passes_begun_ - 1;
      if (!repeated_rows_.contains(intersection_->row_key()))
        rows.add(scan_.tree(), intersection_->row_key());
    }
    if (batch_size_ > 1) rows.fetch();
    return batch_size_ > 0;
  }

  // Of the row in the frame.
  bool was_in_a_pass_before(size_t pass) {
    if (pass == 0) return false;
    own_terms_.clear();
    sought_.of_any->format.add_terms_of(evaluation_(*sought_.of_any->tested), own_terms_);
    return std::ranges::any_of(own_terms_, [&](IndexTerm term) {
      return std::ranges::binary_search(std::span(sought_.any).first(pass), term);
    });
  }

  // A row that shares a thousand terms with the search would otherwise be read and hashed a thousand times.
  void note_repeated(const std::string& row_key) {
    constexpr size_t few_terms = 16;
    constexpr size_t most_bytes = 1 * MiB;
    constexpr size_t bytes_of_a_node = 64;
    if (own_terms_.size() <= few_terms || repeated_bytes_ >= most_bytes) return;
    repeated_rows_.insert(row_key);
    repeated_bytes_ += bytes_of_a_node + row_key.size();
  }

  const InvertedScan& plan_;
  const Scan& scan_;
  const TreeId tree_;
  Execution& execution_;
  Evaluation evaluation_;
  std::optional<ScanQueue::Turn> turn_;
  SoughtTerms sought_;
  std::unique_ptr<Rows> whole_table_;
  std::optional<TermIntersection> intersection_;
  size_t passes_begun_ = 0;
  std::vector<Candidate> batch_;
  size_t batch_size_ = 0;
  size_t taken_ = 0;
  std::string value_;
  IndexTerms own_terms_;
  std::set<std::string, std::less<>> repeated_rows_;  // Some of those that an earlier pass has dealt with.
  size_t repeated_bytes_ = 0;
};

}  // namespace

std::unique_ptr<Rows> InvertedScan::make_rows(Execution& execution) const {
  return std::make_unique<InvertedRows>(*this, execution);
}

void InvertedScan::explain(Explanation& explanation) const {
  const std::string& name = whole_table->slots.table->name;
  const std::string& alias = whole_table->alias;
  explanation.step(fmt::format("Index Scan using {} on {}", search.index->name,
                               alias == name ? name : fmt::format("{} {}", name, alias)));
  explanation.detail("Index Cond", searched);
  explanation.detail("Filter", whole_table->filter);
}

}  // namespace spillway::sql
