// Admission decides when the requests of one worker's connections may run, and lends them stacks. The Turnstile
// keeps the worker from having more under way than it can serve. Beyond that, a request that sleeps halfway, for a
// row, a page or the log, takes about as much memory again as its idle connection, and 10,000 of them do not fit.
// So it runs only when it has the memory to end (R22), and waits here until then, without a stack.
//   AD1. A request runs if its user's share has room for those under way to grow, or else a fixed reserve. Each
//        takes most of what it needs before the next is asked, since they share the worker.
//   AD2. Each user has its own lines, one for each Kind, and each line is served in order. The more urgent kinds
//        need a smaller reserve. So a crowd that wants one row leaves room for other payments, those leave room
//        for open transactions to end, and all leave room for logins.
//   AD3. Every line moves: if none of its kind is under way, the first runs whatever the memory.
//   AD4. Nobody waits here for long while others wait for its locks, since those hold the memory that it lacks.
//   AD5. A new transaction leaves the line as it would leave the Turnstile's (G5, G6). An open one cannot be
//        refused, so it runs after `longest_wait_when_open` at the latest.
//   AD6. Stacks are made only while memory is not short, and what has not been lent for a second is given back.
// Any thread may read its counters.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <map>
#include <string>

#include "base/memory_account.h"
#include "io/tasks/stack_pool.h"
#include "pgwire/queries/turnstile.h"

namespace spillway::pgwire {

class Admission {
 public:
  enum class Kind : uint8_t {
    begun,      // Its transaction is open, or its pages have come.
    fresh,      // It begins a transaction.
    contended,  // It does so, and wants a row for which many wait already.
  };

  static constexpr io::Duration longest_wait_when_open = std::chrono::seconds(5);

  // Below this, every share has room for all reserves.
  static bool is_memory_plentiful() { return MemoryAccount::bytes_of_process() < 96 * MiB; }

  class Client;

 private:
  struct Line {
    io::IntrusiveList<Client> waiting;
    size_t under_way = 0;
  };
  struct User {
    std::array<Line, 3> lines;  // By Kind.
    size_t clients = 0;
  };

 public:
  // One connection, whose task has a MemoryAccount. It has one request under way at most.
  class Client : public io::ListLinks<Client> {
   public:
    struct Patience {
      io::Instant since;
      io::Deadline timeout = io::no_deadline;
      io::Deadline refusal = io::no_deadline;
      bool is_in_transaction = false;
    };

    Client(Admission& admission, const std::string& user);
    Client(const Client&) = delete;
    ~Client();

    // A request that is under way may ask again as another kind. Until it is let in, it counts as the former.
    [[nodiscard]] bool try_to_begin(Kind kind);
    // False if it is refused. It may then only report that. `cannot_wait` is asked from time to time.
    [[nodiscard]] bool await_memory(Kind kind, const Patience& patience,
                                    absl::FunctionRef<bool()> cannot_wait);
    void end();

    // The function may wait, but neither throw nor borrow again. False if there is no stack for it.
    [[nodiscard]] bool try_to_run_on_borrowed_stack(absl::FunctionRef<void()> function);

   private:
    Line& line_of(Kind kind) const { return user_->second.lines[static_cast<size_t>(kind)]; }
    bool has_room(Kind kind) const;
    void begin(Line& line);

    Admission& admission_;
    const MemoryAccount& account_;
    std::map<std::string, User>::iterator user_;
    Line* under_way_in_ = nullptr;
    io::Wakeup called_;
  };

  explicit Admission(size_t workers);

  Turnstile& turnstile() { return turnstile_; }
  const Turnstile& turnstile() const { return turnstile_; }
  // A task of its worker runs this, until it is cancelled (AD6).
  void give_back_spare_memory();

  Counter waits_for_memory;
  Counter stack_shortages;

 private:
  Turnstile turnstile_;
  io::StackPool stacks_;
  const size_t workers_;
  std::map<std::string, User> users_;
};

}  // namespace spillway::pgwire
