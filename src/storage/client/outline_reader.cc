#include "storage/client/outline_reader.h"

#include <algorithm>
#include <deque>
#include <map>
#include <set>

#include "io/tasks/preemption.h"
#include "storage/service/protocol.h"

namespace spillway::storage {
namespace {

using namespace std::chrono_literals;

constexpr size_t outline_requests_per_store = 2;
constexpr io::Duration time_to_reach_store = 1s;
// The store reads all the pages first, and shares its pace with any backup that is running.
constexpr io::Duration time_to_outline = 20s;
constexpr int32_t steps_to_list_range = 10;

class OutlineReader {
 public:
  OutlineReader(io::Environment& environment, ClusterId cluster, const page::OutlineQuery& query)
      : environment_(environment), cluster_(cluster), query_(query) {}

  Status list_jobs(page::PageSource& source) {
    for (const page::PageRange& range : query_.ranges) {
      RETURN_IF_ERROR(io::preemption_point(steps_to_list_range));
      for (PageId first = range.first; first < range.end;) {
        page::PageSource::Location location = source.locate(first);
        const PageId end = std::min({range.end, location.end, first + OutlinesRequest::max_count});
        jobs_.push_back({{std::exchange(first, end), end}, std::move(location.stores)});
      }
    }
    return {};
  }

  // False if nothing was left that any store could be asked for.
  bool run_round() {
    std::map<io::Address, std::deque<Job*>> queues;
    for (Job& job : jobs_) {
      for (const io::Address& store : job.stores) {
        if (!job.is_taken && !given_up_.contains(store)) queues[store].push_back(&job);
      }
    }
    io::TaskGroup readers(environment_);
    for (auto& [store, queue] : queues) {
      for (size_t reader = 0; reader < outline_requests_per_store; ++reader)
        readers.spawn([&] { work_off(store, queue); });
    }
    readers.join();
    return !queues.empty();
  }

 private:
  struct Job {
    page::PageRange range;
    std::vector<io::Address> stores;  // Its holders that have not failed at it.
    bool is_taken = false;            // It is under way, or done.
  };

  void work_off(const io::Address& store, std::deque<Job*>& queue) {
    const auto channel = io::Channel::connect(environment_, store, cluster_, io::Service::pages,
                                              io::after(time_to_reach_store), page_channel_limits);
    if (!channel.ok()) given_up_.insert(store);
    while (!queue.empty() && !given_up_.contains(store)) {
      Job& job = *queue.front();
      queue.pop_front();
      if (std::exchange(job.is_taken, true)) continue;
      const Result<Reply> reply = ask(**channel, job.range);
      if (reply.ok() && reply->refusal.ok() && take(job.range, reply->content)) continue;
      job.is_taken = false;
      std::erase(job.stores, store);
      if (!reply.ok()) given_up_.insert(store);
    }
  }

  Result<Reply> ask(io::Channel& channel, const page::PageRange& range) const {
    const io::Deadline deadline = std::min(query_.deadline, io::after(time_to_outline));
    const OutlinesRequest request{range.first, range.size(), query_.position};
    const std::string payload = encode_request(RequestId{}, bytes_of(request));
    RETURN_IF_ERROR(channel.send({io::type_of(MessageKind::read_outlines), payload}, deadline));
    ASSIGN_OR_RETURN(const io::Message message, channel.receive(deadline));
    return Reply::parse(message);
  }

  bool take(const page::PageRange& range, Bytes data) const {
    std::vector<page::LeafOutline> outlines(range.size());
    if (data.size() != outlines.size() * sizeof(page::LeafOutline)) return false;
    copy_bytes(reinterpret_cast<char*>(outlines.data()), data);
    query_.take(range.first, outlines);
    return true;
  }

  io::Environment& environment_;
  const ClusterId cluster_;
  const page::OutlineQuery& query_;
  std::vector<Job> jobs_;
  std::set<io::Address> given_up_;
};

}  // namespace

void read_outlines_from_stores(io::Environment& environment, ClusterId cluster, page::PageSource& source,
                               const page::OutlineQuery& query) {
  OutlineReader reader(environment, cluster, query);
  if (!reader.list_jobs(source).ok()) return;
  while (!io::is_cancelled() && reader.run_round()) {
  }
}

}  // namespace spillway::storage
