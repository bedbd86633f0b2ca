#include "pgwire/queries/admission.h"

#include <algorithm>

#include "io/tasks/task.h"
#include "pgwire/queries/queued_record.h"
#include "sql/types/counted_heap.h"

namespace spillway::pgwire {
namespace {

// What a short transaction may yet take once it is under way: a stack, its writes and its replies. Those in the
// lines hold a little too.
constexpr size_t growth_bytes = 64 * KiB;
// By Kind. A login needs 4 MiB.
constexpr std::array<size_t, 3> reserve_bytes{6 * MiB, 10 * MiB, 40 * MiB};
constexpr size_t reserve_for_a_new_stack_bytes = 8 * MiB;
// A thread's buffers and its part of the allocator are beside the budget, which has left room for only a few.
constexpr size_t uncounted_bytes_of_a_worker = 1 * MiB;

constexpr size_t stacks_of_all_workers = 1280;
// A request that finds no stack to borrow gives its own back to the system afterwards, which interrupts every
// other worker's core. So all that the turnstile lets in should find one.
constexpr size_t stacks_for_all_places = Turnstile::places + Turnstile::places / 4;
constexpr size_t stacks_of_an_idle_worker = 4;

// The first of a line looks for memory that other workers have freed. The others sleep until they are first.
constexpr io::Duration between_looks_for_memory = std::chrono::milliseconds(2);
constexpr io::Duration between_looks_with_locks = std::chrono::milliseconds(50);
constexpr io::Duration between_looks_without_locks = std::chrono::milliseconds(200);

}  // namespace

Admission::Admission(size_t workers)
    : stacks_(std::max(stacks_of_all_workers / workers, stacks_for_all_places)), workers_(workers) {}

void Admission::give_back_spare_memory() {
  while (io::sleep_for(std::chrono::seconds(1)).ok()) {
    stacks_.free_unused(stacks_of_an_idle_worker);
    QueuedRecord::free_unused_rooms();
    if (!is_memory_plentiful()) sql::trim_heaps_of_this_thread();
  }
}

Admission::Client::Client(Admission& admission, const std::string& user)
    : admission_(admission), account_(*MemoryContext::current().account) {
  const ChargedTo nobody(nullptr);  // The entry may outlive this client.
  user_ = admission.users_.try_emplace(user).first;
  ++user_->second.clients;
}

Admission::Client::~Client() {
  end();
  if (--user_->second.clients == 0) admission_.users_.erase(user_);
}

// It takes the other workers to have as many under way, so that no count is shared.
bool Admission::Client::has_room(Kind kind) const {
  const size_t under_way = line_of(kind).under_way;
  if (under_way == 0 || is_memory_plentiful()) return true;  // AD3.
  const size_t workers = admission_.workers_;
  return account_.has_small_room(
      std::min(under_way * workers * growth_bytes,
               reserve_bytes[static_cast<size_t>(kind)] + workers * uncounted_bytes_of_a_worker));
}

void Admission::Client::begin(Line& line) {
  end();
  under_way_in_ = &line;
  ++line.under_way;
}

void Admission::Client::end() {
  Line* const line = std::exchange(under_way_in_, nullptr);
  if (line == nullptr) return;
  --line->under_way;
  if (!line->waiting.empty()) [[unlikely]] {
    line->waiting.first()->called_.wake();
  }
}

bool Admission::Client::try_to_begin(Kind kind) {
  Line& line = line_of(kind);
  if (!line.waiting.empty() || !has_room(kind)) [[unlikely]] {
    return false;
  }
  begin(line);
  return true;
}

bool Admission::Client::await_memory(Kind kind, const Patience& patience,
                                     absl::FunctionRef<bool()> cannot_wait) {
  admission_.waits_for_memory.add();
  Line& line = line_of(kind);
  line.waiting.push_back(*this);
  const io::Duration between_looks =
      patience.is_in_transaction ? between_looks_with_locks : between_looks_without_locks;
  const io::Deadline last_moment =
      patience.is_in_transaction ? patience.since + longest_wait_when_open : patience.timeout;  // AD5.
  bool is_refused = false;
  for (io::Instant next_look = io::now(); !io::is_cancelled();) {
    const bool is_first = line.waiting.first() == this;
    const io::Instant now = io::now();
    if ((is_first && has_room(kind)) || now >= last_moment) break;
    if (now >= next_look) {
      if (cannot_wait()) break;  // AD4.
      is_refused = now >= patience.refusal && admission_.turnstile_.may_refuse(patience.since, now);
      if (is_refused) break;
      next_look = now + between_looks;
      if (now < patience.refusal) next_look = std::min(next_look, patience.refusal);
    }
    called_.wait(std::min(is_first ? now + between_looks_for_memory : next_look, last_moment)).ignore();
    called_.reset();
  }
  const bool was_first = line.waiting.first() == this;
  line.waiting.erase(*this);
  if (was_first && !line.waiting.empty()) line.waiting.first()->called_.wake();
  begin(line);
  return !is_refused;
}

bool Admission::Client::try_to_run_on_borrowed_stack(absl::FunctionRef<void()> function) {
  io::StackPool& stacks = admission_.stacks_;
  if (!stacks.has_spare()) [[unlikely]] {
    const bool has_memory = stacks.size() < stacks_of_an_idle_worker || is_memory_plentiful() ||
                            account_.has_small_room(reserve_for_a_new_stack_bytes);  // AD6.
    if (!has_memory || !stacks.try_to_grow()) {
      admission_.stack_shortages.add();
      return false;
    }
  }
  stacks.run(function);
  return true;
}

}  // namespace spillway::pgwire
