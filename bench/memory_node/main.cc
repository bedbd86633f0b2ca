// What an operation costs a memory node, without its sockets. Each kind of leaf gets the requests that
// batches of payments make: fetches of random rows, and the redo for those rows a few thousand operations
// later.
#include <CLI/CLI.hpp>
#include <chrono>
#include <deque>

#include "io/random.h"
#include "memory/service.h"
#include "page/group_builder.h"

namespace spillway::memory {
namespace {

struct Settings {
  uint64_t pages = 40'000;
  size_t rows_in_a_request = 32;
  size_t rows_until_redo = 4000;
};

// A key is an owner and an id. Where an owner has several rows, a change inserts another.
struct LeafKind {
  std::string_view name;
  uint64_t owners;
  uint64_t rows_of_an_owner;
  size_t value_bytes;
  bool is_fetched;
  size_t keys_of_a_record = 1;
};

class Trial {
 public:
  Trial(const Settings& settings, const LeafKind& kind)
      : settings_(settings), kind_(kind), service_(Incarnation{1}, settings.pages) {
    for (uint64_t page = 0; page < settings.pages; ++page) format(page);
  }

  // The median of the requests.
  double nanoseconds_for_a_row() {
    constexpr uint64_t changes_of_a_page = 10;
    std::vector<double> times;
    while (times.size() * settings_.rows_in_a_request < changes_of_a_page * settings_.pages) {
      for (size_t row = 0; row < settings_.rows_in_a_request; ++row) add_row();
      const auto start = std::chrono::steady_clock::now();
      serve();
      times.push_back(static_cast<double>((std::chrono::steady_clock::now() - start).count()));
    }
    CHECK(service_.occupancy().held_pages == settings_.pages);
    std::ranges::sort(times);
    return times[times.size() / 2] / static_cast<double>(settings_.rows_in_a_request);
  }

 private:
  static std::string key_of(uint64_t owner, uint64_t id) {
    std::string key = "r";
    Encoder(key).put(big_endian(owner)).put(big_endian(id));
    return key;
  }

  std::string any_key_in(uint64_t page) {
    return key_of(page * kind_.owners + random_.below(kind_.owners),
                  kind_.rows_of_an_owner > 1 ? random_.next() : 0);
  }

  void format(uint64_t page) {
    const uint64_t first = page * kind_.owners;
    redo_.begin_format(PageId{page}, {.fences = {key_of(first, 0), key_of(first + kind_.owners, 0)}});
    for (uint64_t owner = first; owner < first + kind_.owners; ++owner) {
      for (uint64_t id = 0; id < kind_.rows_of_an_owner; ++id) redo_.add_entry({key_of(owner, id), value_});
    }
    send_redo(page);
    serve();
  }

  void add_row() {
    const uint64_t page = random_.below(settings_.pages);
    const std::string& key = unchanged_.emplace_back(page, any_key_in(page)).second;
    if (kind_.is_fetched) {
      const KeysBody keys = write_keys({key, key}, /*includes_upper=*/true);
      write_operation(request_, {Action::fetch, PageId{page}, versions_[page], {keys.data(), keys.size()}});
    }
    if (unchanged_.size() <= settings_.rows_until_redo) return;
    change(unchanged_.front().first, {unchanged_.front().second});
    unchanged_.pop_front();
  }

  void change(uint64_t page, std::vector<std::string> keys) {
    while (keys.size() < kind_.keys_of_a_record) keys.push_back(any_key_in(page));
    std::ranges::sort(keys);
    redo_.begin_change(PageId{page}, versions_[page], RootId{});
    for (const std::string& key : keys) {
      if (kind_.rows_of_an_owner > 1) {
        redo_.insert(key, value_);
      } else {
        redo_.update(key, value_, value_);
      }
    }
    send_redo(page);
  }

  void send_redo(uint64_t page) {
    const Bytes record = redo_.finish().substr(sizeof(page::GroupHeader));
    versions_[page] = end_ += record.size();
    write_operation(request_, {Action::apply, PageId{page}, versions_[page], record});
    redo_.clear();
  }

  void serve() {
    CHECK_OK(service_.serve(Epoch{}, request_, reply_));
    request_.clear();
  }

  const Settings settings_;
  const LeafKind kind_;
  const std::string value_ = std::string(kind_.value_bytes, 'v');
  Service service_;
  io::Random random_{1};
  std::vector<Lsn> versions_ = std::vector<Lsn>(settings_.pages);
  Lsn end_{8};
  std::deque<std::pair<uint64_t, std::string>> unchanged_;
  page::GroupBuilder redo_;
  std::string request_;
  Reply reply_;
};

}  // namespace
}  // namespace spillway::memory

int main(int argc, char** argv) {
  using namespace spillway::memory;
  Settings settings;
  CLI::App app("Measures the fetches and the redo of one memory node, without its sockets");
  app.option_defaults()->always_capture_default();
  app.add_option("--pages", settings.pages)->check(CLI::PositiveNumber);
  app.add_option("--rows-in-a-request", settings.rows_in_a_request)
      ->check(CLI::Range(size_t{1}, max_fetches_per_request));
  app.add_option("--rows-until-redo", settings.rows_until_redo);
  CLI11_PARSE(app, argc, argv);

  for (const LeafKind& kind : {LeafKind{"a wallet, fetched and patched", 32, 1, 430, true},
                               LeafKind{"a payment, fetched and inserted", 20, 5, 75, true},
                               LeafKind{"an entry of an index, inserted", 200, 2, 1, false},
                               LeafKind{"two entries in one record", 200, 2, 1, false, 2}}) {
    fmt::print("{:5.0f} ns for {}\n", Trial(settings, kind).nanoseconds_for_a_row(), kind.name);
  }
}
