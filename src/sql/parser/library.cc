#include "sql/parser/library.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>

#include <algorithm>
#include <bit>
#include <cstdlib>
#include <cstring>
#include <span>
#include <utility>

#include "base/units.h"
#include "sql/parser/parser.h"
#include "sql/parser/transformer/raw_tree.h"
#include "sql/types/error.h"

// The steps of pg_query_parse_protobuf(). Their own header needs all of PostgreSQL's.
extern "C" {
struct PgQueryGrammarResult {
  void* tree;
  char* stderr_buffer;
  PgQueryError* error;
};
void* pg_query_enter_memory_context();
PgQueryGrammarResult pg_query_raw_parse(const char* input);
PgQueryProtobuf pg_query_nodes_to_protobuf(const void* tree);
void pg_query_free_error(PgQueryError* error);
void pg_query_exit_memory_context(void* context);

// The linker chooses these names.
// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming)
void* __real_palloc(size_t bytes);
int __real_pthread_key_create(pthread_key_t* key, void (*destructor)(void*));
void* __real_MemoryContextAllocZero(void* context, size_t bytes);
char* __real_pstrdup(const char* text);
size_t __real_pg_query__parse_result__get_packed_size(const PgQuery__ParseResult* tree);
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)
}

namespace spillway::sql {
namespace {

constinit thread_local bool is_entering_library = false;

// A chain of set operations nests without a node between its links.
constexpr TreeDepth deepest{.nodes = max_tree_depth, .messages = max_set_operations + 4 * max_tree_depth};
// Several times what the deepest tree takes.
constexpr size_t max_stack_bytes = 512 * KiB;

// While it lives, it sees what the library allocates on this thread.
class Supervisor {
 public:
  static Supervisor*& current() {
    static constinit thread_local Supervisor* supervisor = nullptr;
    return supervisor;
  }

  Supervisor(void* context, ParsingThread thread, absl::FunctionRef<void(size_t)> on_growth)
      : context_(context), on_growth_(on_growth), may_stop_(thread == ParsingThread::own) {
    current() = this;
  }
  Supervisor(const Supervisor&) = delete;
  Supervisor& operator=(const Supervisor&) = delete;
  ~Supervisor() { current() = nullptr; }

  // The grammar runs within a handler of PostgreSQL's errors, which an exception would leave installed.
  void note_end_of_grammar() { may_stop_ = is_grammar_done_ = true; }
  bool is_grammar_done() const { return is_grammar_done_; }

  // PostgreSQL's allocator rounds a small block up to a power of two, and gives each a header.
  void count_block(size_t bytes) {
    constexpr size_t header_bytes = 16;
    constexpr size_t largest_rounded_bytes = 8 * KiB;
    count(header_bytes +
          (bytes <= largest_rounded_bytes ? std::bit_ceil(std::max(bytes, size_t{8})) : bytes));
  }

  // Zeroed, and never to be freed by itself. Without the rounding and the headers, a large tree takes a third
  // less, so a longer statement fits into a connection's share.
  void* allocate_node(size_t bytes) {
    constexpr size_t slab_bytes = 64 * KiB;
    constexpr size_t largest_node_bytes = 1 * KiB;
    if (taken_bytes_ < slab_bytes || bytes > largest_node_bytes) {
      count_block(bytes);
      return __real_MemoryContextAllocZero(context_, bytes);
    }
    bytes = (bytes + alignof(void*) - 1) / alignof(void*) * alignof(void*);
    count(bytes);
    if (slab_.size() <= bytes)
      slab_ = {static_cast<char*>(__real_MemoryContextAllocZero(context_, slab_bytes)), slab_bytes};
    return std::exchange(slab_, slab_.subspan(bytes)).data();
  }

 private:
  static uintptr_t stack_position() { return reinterpret_cast<uintptr_t>(__builtin_frame_address(0)); }

  void count(size_t bytes) {
    taken_bytes_ += bytes;
    if (!may_stop_) return;
    if (stack_position() < stack_limit_) fail_too_deep();
    on_growth_(taken_bytes_);
  }

  void* const context_;
  const absl::FunctionRef<void(size_t)> on_growth_;
  const uintptr_t stack_limit_ = stack_position() - max_stack_bytes;
  bool may_stop_;
  bool is_grammar_done_ = false;
  size_t taken_bytes_ = 0;
  std::span<char> slab_;
};

size_t counted(size_t bytes) {
  if (Supervisor* supervisor = Supervisor::current()) supervisor->count_block(bytes);
  return bytes;
}

// libpg_query drops the SQLSTATE, so the few that are not syntax errors are told by their words.
SqlState state_of(std::string_view message) {
  message = message.substr(0, message.find(" at or near "));
  const auto mentions = [&](std::string_view words) { return message.find(words) != std::string_view::npos; };
  if (mentions("not yet implemented") || mentions("not supported") || mentions("no longer supported")) {
    return sqlstate::feature_not_supported;
  }
  if (mentions("invalid byte sequence")) return sqlstate::character_not_in_repertoire;
  if (mentions("precision for type float")) return sqlstate::invalid_parameter_value;
  return mentions("memory exhausted") ? sqlstate::statement_too_complex : sqlstate::syntax_error;
}

}  // namespace

PackedTree::PackedTree(const char* text, ParsingThread thread, absl::FunctionRef<void(size_t)> on_growth) {
  is_entering_library = true;
  void* const context = pg_query_enter_memory_context();
  is_entering_library = false;
  const absl::Cleanup free_trees = [&] { pg_query_exit_memory_context(context); };
  Supervisor supervisor(context, thread, on_growth);
  const PgQueryGrammarResult parsed = pg_query_raw_parse(text);
  std::free(parsed.stderr_buffer);
  if (parsed.error != nullptr) {
    const absl::Cleanup free_error = [&] { pg_query_free_error(parsed.error); };
    SqlError error(state_of(parsed.error->message), parsed.error->message);
    error.position = parsed.error->cursorpos;
    throw error;
  }
  supervisor.note_end_of_grammar();
  packed_ = pg_query_nodes_to_protobuf(parsed.tree);
}

PackedTree::~PackedTree() { std::free(packed_.data); }

void fail_too_deep() {
  SqlError error(sqlstate::statement_too_complex, "stack depth limit exceeded");
  error.detail = fmt::format("A statement may be nested {} levels deep.", max_tree_depth);
  throw error;
}

// What the library takes in other ways is the room of its lists and a buffer for one literal, which are small
// beside the nodes and the text that they hold.
// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" {

// The library makes its one key anew on each thread. After a thousand long statements the process would have
// none left, and OpenSSL could not start. Sanitizers call this before they are ready.
[[clang::disable_sanitizer_instrumentation]] int __wrap_pthread_key_create(pthread_key_t* key,
                                                                           void (*destructor)(void*)) {
  if (!spillway::sql::is_entering_library) return __real_pthread_key_create(key, destructor);
  static const int result = __real_pthread_key_create(key, destructor);
  return result;
}

// After the grammar, it allocates only the nodes of the second tree.
void* __wrap_palloc(size_t bytes) {
  Supervisor* const supervisor = Supervisor::current();
  if (supervisor != nullptr && supervisor->is_grammar_done()) return supervisor->allocate_node(bytes);
  return __real_palloc(counted(bytes));
}

// The grammar makes its nodes with these two.
void* __wrap_MemoryContextAllocZero(void* context, size_t bytes) {
  Supervisor* const supervisor = Supervisor::current();
  return supervisor != nullptr ? supervisor->allocate_node(bytes)
                               : __real_MemoryContextAllocZero(context, bytes);
}

void* __wrap_MemoryContextAllocZeroAligned(void* context, size_t bytes) {
  return __wrap_MemoryContextAllocZero(context, bytes);
}

char* __wrap_pstrdup(const char* text) {
  counted(std::strlen(text) + 1);
  return __real_pstrdup(text);
}

// The tree is complete. Packing it recurses without allocating, into one block of this size.
size_t __wrap_pg_query__parse_result__get_packed_size(const PgQuery__ParseResult* tree) {
  if (is_deeper_than(tree->base, deepest)) fail_too_deep();
  return counted(__real_pg_query__parse_result__get_packed_size(tree));
}
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)

}  // namespace spillway::sql
