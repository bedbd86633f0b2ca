// The cursors that a session has declared. They end with their transaction or savepoint.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "sql/executor/run.h"

namespace spillway::sql {

class Cursors {
 public:
  enum class Mark : uint64_t {};

  // Null if there is none.
  Run* find(std::string_view name) const;
  // These fail with 34000 or 42P03.
  Run& get(std::string_view name) const;
  void add(std::string_view name, std::unique_ptr<Run> run);
  void close(std::string_view name);

  void close_all() { open_.clear(); }
  Mark mark() const { return Mark{declared_}; }
  void close_after(Mark mark);

  bool any_reads(TreeId table) const;

 private:
  struct Open {
    std::string name;
    Mark mark;
    std::unique_ptr<Run> run;
  };

  std::vector<Open> open_;
  uint64_t declared_ = 0;
};

}  // namespace spillway::sql
