#include "storage/extents/doubt_list.h"

#include <algorithm>

#include "base/checksum.h"
#include "io/tasks/task.h"

namespace spillway::storage {
namespace {

constexpr size_t most_bytes_in_an_answer = 64 * KiB;
// The primary takes them within seconds. This many gather only if there is none that does.
constexpr size_t most_doubts = 16'384;
constexpr size_t most_replaced_bytes = 16 * MiB;
constexpr size_t overhead_of_replaced_page = 4 * KiB;

// An image has been built, so its quarantine would be known.
bool is_stored_as_an_image(const Runs& runs, Slot slot) {
  for (size_t run = runs.size(); run-- > 0;) {
    if (const Run::Frame* frame = runs[run]->find(slot)) return frame->is_image;
  }
  return false;
}

}  // namespace

DoubtReceipt DoubtReceipt::of(Bytes answer) { return {static_cast<uint32_t>(answer.size()), crc32c(answer)}; }

void DoubtList::add(const page::Page& page) {
  const std::optional<page::Doubt> doubt = page::Doubt::of(page);
  if (!doubt || doubts_.size() >= most_doubts) return;
  page::write_doubt(Encoder(doubts_.emplace_back()), *doubt);
}

std::string DoubtList::encode_oldest(size_t most_bytes) const {
  std::string answer;
  for (const std::string& doubt : doubts_) {
    if (answer.size() + doubt.size() > most_bytes) break;
    answer += doubt;
  }
  return answer;
}

std::string DoubtList::exchange(DoubtReceipt recorded) {
  const std::string oldest = encode_oldest(std::min<size_t>(recorded.size, most_bytes_in_an_answer));
  if (oldest.size() == recorded.size && crc32c(oldest) == recorded.checksum) {  // DL1.
    for (size_t left = oldest.size(); left > 0; doubts_.pop_front()) left -= doubts_.front().size();
  }
  return encode_oldest(most_bytes_in_an_answer);
}

void DoubtList::set_aside(const Extent& extent, Slot slot, Lsn record) {
  if (extent.state() != Extent::State::present || !extent.is_loaded()) return;
  if (!extent.versions().is_live(slot) || record <= extent.version(slot)) return;
  const bool is_quarantined = extent.quarantined().contains(slot);
  if (replaced_bytes_ > (is_quarantined ? 2 : 1) * most_replaced_bytes) return;
  ReplacedPage page{slot, extent.view()};
  page.stored.collect_buffered(slot, page.history);
  if (!is_quarantined && page.history.is_empty() && is_stored_as_an_image(page.stored.runs, slot)) return;
  page.stored.buffers.clear();
  if (page.history.is_complete()) page.stored.runs.clear();
  replaced_bytes_ += overhead_of_replaced_page + page.history.size_bytes();
  replaced_.push_back(std::move(page));
  page_replaced_.notify();
}

void DoubtList::judge_replaced_pages(BlockFile& file) {
  const auto page = std::make_unique<page::Page>();
  // Unbounded: it waits for work.
  while (!io::is_cancelled() && (!replaced_.empty() || page_replaced_.wait(io::no_deadline).ok())) {
    if (replaced_.empty()) continue;
    auto [slot, stored, history] = std::move(replaced_.front());
    replaced_.pop_front();
    replaced_bytes_ -= overhead_of_replaced_page + history.size_bytes();
    // If this disk fails, the other holders still judge the page.
    if (stored.collect_stored(file, slot, stored.runs.size(), history).ok() &&
        history.build(max_lsn, *page).ok())
      add(*page);
    io::yield();
  }
}

}  // namespace spillway::storage
