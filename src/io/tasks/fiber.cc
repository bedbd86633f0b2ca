#include "io/tasks/fiber.h"

#include <absl/cleanup/cleanup.h>
#include <cxxabi.h>
#include <sanitizer/common_interface_defs.h>
#include <sanitizer/tsan_interface.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/latch.h"
#include "base/page_reads.h"

namespace spillway::io {
namespace {

using boost::context::detail::fcontext_t;
using boost::context::detail::jump_fcontext;
using boost::context::detail::make_fcontext;
using boost::context::detail::transfer_t;

constexpr bool address_sanitizer = __has_feature(address_sanitizer);
constexpr bool thread_sanitizer = __has_feature(thread_sanitizer);
constexpr size_t stack_page_bytes = 4 * KiB;

// If all stacks began at a page boundary, their hottest frames would share a few cache sets.
size_t stagger(const char* bottom, size_t offsets = 61) {
  return reinterpret_cast<uintptr_t>(bottom) / 4096 % offsets * cache_line_bytes;
}

// Each of 10,000 connections waits on a large stack, with some 6 KiB of frames. If those began anywhere in a
// page, half of the connections would keep a third page, and the crowd would not fit into its memory.
constexpr size_t offsets_of_a_large_stack = 17;

}  // namespace

Fiber::Fiber(TaskFunction function, StackSize stack_size)
    : stack_(stack_size), function_(std::move(function)) {
  const size_t offset = stack_size == StackSize::large ? stagger(stack_.bottom(), offsets_of_a_large_stack)
                                                       : stagger(stack_.bottom());
  const size_t bytes = stack_.bytes() - offset;
  other_side_ = make_fcontext(stack_.bottom() + bytes, bytes, enter);
}

Fiber::~Fiber() {
  if constexpr (thread_sanitizer) __tsan_destroy_fiber(sanitizer_.fiber);
}

void Fiber::resume() {
  [[maybe_unused]] void* fake_stack = nullptr;
  swap_exception_state();
  std::swap(memory_, MemoryContext::current());
  if constexpr (address_sanitizer) {
    __sanitizer_start_switch_fiber(&fake_stack, stack_.bottom(), stack_.bytes());
  }
  if constexpr (thread_sanitizer) {
    if (sanitizer_.fiber == nullptr) sanitizer_.fiber = __tsan_create_fiber(0);
    sanitizer_.resumer = __tsan_get_current_fiber();
    __tsan_switch_to_fiber(sanitizer_.fiber, 0);
  }
  other_side_ = jump_fcontext(other_side_, this).fctx;
  if constexpr (address_sanitizer) __sanitizer_finish_switch_fiber(fake_stack, nullptr, nullptr);
  if (!has_shrunk_stack_ || running_on_ != &stack_) trim_stack(static_cast<const char*>(other_side_));
  std::swap(memory_, MemoryContext::current());
  swap_exception_state();
}

// One deeply nested statement on each of 5,000 connections would otherwise keep gigabytes for good.
void Fiber::trim_stack(const char* top_frame) {
  if constexpr (address_sanitizer || thread_sanitizer) return;
  if (MemoryContext::current().account == nullptr) return;
  constexpr size_t usual_bytes = 32 * KiB;
  Stack& stack = *running_on_;
  const size_t usual_end = stack.bytes() - usual_bytes;
  const size_t in_use_end = top_frame - stack.bottom();
  if (in_use_end >= usual_end && deep_stack_.bytes() == 0 && !stack.is_touched_below(usual_end)) [[likely]] {
    return;
  }
  const size_t kept_end = std::min(usual_end, in_use_end / stack_page_bytes * stack_page_bytes);
  stack.release_below(kept_end);
  deep_stack_.resize(usual_end - kept_end);
}

void Fiber::call_on(Stack& borrowed, absl::FunctionRef<void()> function) {
  // A sanitizer takes a fiber to have one stack.
  if constexpr (address_sanitizer || thread_sanitizer) return function();
  CHECK(std::exchange(running_on_, &borrowed) == &stack_);
  const size_t bytes = borrowed.bytes() - stagger(borrowed.bottom());
  const auto call = [](transfer_t caller) noexcept {
    (*static_cast<absl::FunctionRef<void()>*>(caller.data))();
    jump_fcontext(caller.fctx, nullptr);
  };
  jump_fcontext(make_fcontext(borrowed.bottom() + bytes, bytes, call), &function);
  trim_stack(borrowed.bottom() + bytes);
  running_on_ = &stack_;
}

size_t Fiber::shrink_stack() {
  constexpr size_t bytes_for_a_wait = 1 * KiB;
  const size_t kept_end = (stack_bytes_left() - bytes_for_a_wait) / stack_page_bytes * stack_page_bytes;
  if constexpr (!address_sanitizer && !thread_sanitizer) stack_.release_below(kept_end);
  has_shrunk_stack_ = true;
  deep_stack_.resize(0);
  return stack_.bytes() - kept_end;
}

void Fiber::prefetch() const {
  constexpr size_t bytes = 16 * cache_line_bytes;
  for (size_t offset = 0; offset < bytes; offset += cache_line_bytes) {
    __builtin_prefetch(static_cast<const char*>(other_side_) + offset);
  }
}

void Fiber::suspend() {
  // On the stack, which is in the processor's cache anyway. As a member it cost every payment 0.4%.
  const PageReads own_reads = PageReads::current();
  const absl::Cleanup restore = [&] { PageReads::current() = own_reads; };
  const fcontext_t resumer = other_side_;
  if constexpr (address_sanitizer) {
    __sanitizer_start_switch_fiber(finished_ ? nullptr : &sanitizer_.fake_stack, sanitizer_.resumer_stack,
                                   sanitizer_.resumer_stack_bytes);
  }
  if constexpr (thread_sanitizer) __tsan_switch_to_fiber(sanitizer_.resumer, 0);
  arrive_from(jump_fcontext(resumer, nullptr).fctx);
}

void Fiber::enter(transfer_t transfer) noexcept {
  Fiber& fiber = *static_cast<Fiber*>(transfer.data);
  fiber.arrive_from(transfer.fctx);
  fiber.function_();
  fiber.function_ = nullptr;  // Here, because the destructors of its captures may suspend.
  fiber.finished_ = true;
  fiber.suspend();
}

void Fiber::arrive_from(fcontext_t resumer) {
  other_side_ = resumer;
  if constexpr (address_sanitizer) {
    __sanitizer_finish_switch_fiber(sanitizer_.fake_stack, &sanitizer_.resumer_stack,
                                    &sanitizer_.resumer_stack_bytes);
  }
}

void Fiber::swap_exception_state() {
  std::swap(exceptions_, *reinterpret_cast<ExceptionState*>(abi::__cxa_get_globals()));
}

}  // namespace spillway::io
