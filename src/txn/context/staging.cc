#include "txn/context/staging.h"

#include <algorithm>
#include <map>

#include "io/tasks/preemption.h"
#include "txn/common/stored_format.h"
#include "txn/trees/bulk_writer.h"

namespace spillway::txn {
namespace {

class Stager {
 public:
  Stager(Draft& draft, std::span<const Step> marks, TreeStore& store, const Interrupt& interrupt)
      : draft_(draft), marks_(marks), store_(store), interrupt_(interrupt) {}

  // Releasing a savepoint or a view joins two stretches.
  Status merge_joined_layers() {
    std::vector<Layer>& layers = draft_.layers;
    for (size_t index = 1; index < layers.size();) {
      Layer& lower = layers[index - 1];
      const Layer upper = layers[index];
      if (end_of_stretch(lower.first_step) != end_of_stretch(upper.first_step)) {
        ++index;
        continue;
      }
      lower.has_erasures |= upper.has_erasures;
      RETURN_IF_ERROR(BulkWriter(store_, lower.root, Erasures::keep, interrupt_).copy_from(upper.root));
      store_.discard(upper.root);
      layers.erase(layers.begin() + static_cast<ptrdiff_t>(index));
    }
    return {};
  }

  Status copy_rows() {
    if (draft_.rows.empty()) return {};
    const bool is_filtered = draft_.holds_row_locks();
    if (is_filtered) {
      draft_.spilled_keys.reserve(draft_.rows.size(), draft_.rows.all().front().key(),
                                  draft_.rows.all().back().key());
    } else if (draft_.rows.all().back().key() > draft_.last_spilled_key) {
      draft_.last_spilled_key = draft_.rows.all().back().key();
    }
    for (const auto& [last_step, first_step] : stretches_in_memory()) {
      ASSIGN_OR_RETURN(Layer* const layer, layer_for(first_step));
      BulkWriter writer(store_, layer->root, Erasures::keep, interrupt_);
      for (const DraftRow& row : draft_.rows.all()) {
        const Bytes key = row.key();
        io::preemption_point().ignore();
        const Version* version = row.as_of(last_step);
        if (version == nullptr || version->step < first_step) continue;
        layer->has_erasures |= tag_of(version->stored_value()) == Tag::erased;
        if (is_filtered) draft_.spilled_keys.add(key);
        writer.add(key, version->stored_value());
        if (writer.is_full()) RETURN_IF_ERROR(writer.flush());
      }
      RETURN_IF_ERROR(writer.flush());
    }
    return {};
  }

 private:
  Step end_of_stretch(Step step) const {
    const auto mark = std::ranges::lower_bound(marks_, step);
    return mark == marks_.end() ? latest_step : *mark;
  }

  // The end of each stretch that has writes, and the first of these.
  std::map<Step, Step> stretches_in_memory() const {
    std::map<Step, Step> stretches;
    for (const DraftRow& row : draft_.rows.all()) {
      io::preemption_point().ignore();
      for (const Version* version = row.newest; version != nullptr; version = version->older) {
        Step& first = stretches.try_emplace(end_of_stretch(version->step), version->step).first->second;
        first = std::min(first, version->step);
      }
    }
    return stretches;
  }

  Result<Layer*> layer_for(Step step) {
    std::vector<Layer>& layers = draft_.layers;
    const auto place = std::ranges::lower_bound(layers, end_of_stretch(step), {}, [this](const Layer& layer) {
      return end_of_stretch(layer.first_step);
    });
    if (place != layers.end() && end_of_stretch(place->first_step) == end_of_stretch(step)) return &*place;
    if (layers.size() == max_layers) {
      return error(Code::too_large,
                   "a transaction too large for memory may keep {} savepoints and cursors between its writes",
                   max_layers - 1);
    }
    const bool has_secrets =
        draft_.tree->id() == first_tree && store_.forest().is_withheld(draft_.tree->base());
    ASSIGN_OR_RETURN(
        const RootId root,
        store_.create(interrupt_.deadline(), has_secrets ? page::Confidential::yes : page::Confidential::no));
    // What a memory node forged here would be folded into pages of the base that it does not hold.
    if (draft_.holds_row_locks() || draft_.tree->id() == first_tree) store_.forest().guard_tree(root);
    return &*layers.insert(place, Layer{.root = root, .first_step = step});
  }

  Draft& draft_;
  const std::span<const Step> marks_;
  TreeStore& store_;
  const Interrupt& interrupt_;
};

}  // namespace

Status stage(Draft& draft, std::span<const Step> marks, TreeStore& store, const Interrupt& interrupt) {
  Stager stager(draft, marks, store, interrupt);
  RETURN_IF_ERROR(stager.merge_joined_layers());
  return stager.copy_rows();
}

}  // namespace spillway::txn
