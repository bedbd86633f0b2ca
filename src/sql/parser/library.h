// Runs libpg_query's parser, which by itself watches neither its stack nor its memory. No estimate from the
// text can stand in for that: in SET (a, b) = source the library writes the source out once for each name, so
// a few hundred bytes can ask for terabytes. The linker therefore sends the library's allocations through us
// (sql/CMakeLists.txt). It allocates at every node that it makes or visits, and there it can be stopped.
//   L1. It takes a bounded amount of stack, and the tree that it returns keeps T1 (parser.h).
//   L2. The caller hears of the memory that it takes, and so also bounds its time.
#pragma once

#include <absl/functional/function_ref.h>
#include <pg_query.h>

#include <cstddef>
#include <string_view>

namespace spillway::sql {

// The library keeps its state in the thread. A thread that ends with this parse may leave it in disorder.
enum class ParsingThread : bool { shared, own };

// Of the library, in protobuf's format.
class PackedTree {
 public:
  // `on_growth` is told the total before the library takes more, and stops it by throwing. It must not
  // suspend the task. On a shared thread it is first called when the grammar is done, whose work is in
  // proportion to the text.
  PackedTree(const char* text, ParsingThread thread, absl::FunctionRef<void(size_t bytes)> on_growth);
  PackedTree(const PackedTree&) = delete;
  PackedTree& operator=(const PackedTree&) = delete;
  ~PackedTree();

  std::string_view bytes() const { return {packed_.data, packed_.len}; }

 private:
  PgQueryProtobuf packed_{};
};

[[noreturn]] void fail_too_deep();

}  // namespace spillway::sql
