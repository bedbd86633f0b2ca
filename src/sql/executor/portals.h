// The portals that belong to a transaction. Unlike cursors, they are owned by the session's client.
//   P1. A portal ends with its transaction, and with a rollback to a savepoint that is older than it,
//       since the rows and the tables that it was reading may be gone. One that has written is as young as
//       its writes.
#pragma once

#include <cstdint>

#include "io/tasks/intrusive_list.h"
#include "sql/executor/run.h"

namespace spillway::sql {

class Portals {
 public:
  enum class Mark : uint64_t {};

  class Member : public io::ListLinks<Member> {
   public:
    explicit Member(SessionState& session) : run(session) {}
    Member(const Member&) = delete;
    Member& operator=(const Member&) = delete;
    ~Member() { end(); }

    bool is_live() const { return portals_ != nullptr; }
    void end();

    Run run;

   private:
    friend class Portals;

    Portals* portals_ = nullptr;
    Mark mark_{};
  };

  // It becomes the youngest, whether or not it was live.
  void add(Member& member);
  void replace_youngest(Member& youngest, Member& successor);
  Mark mark() const { return Mark{added_}; }
  void end_after(Mark mark);
  void end_all() { end_after(Mark{0}); }
  void end_all_but(const Execution& running);

  bool any_reads(TreeId table) const;

 private:
  io::IntrusiveList<Member> live_;  // Oldest first.
  uint64_t added_ = 0;
};

}  // namespace spillway::sql
