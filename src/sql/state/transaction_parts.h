// Beside its writes, a transaction changes settings, declares cursors, queues checks and so on. Each such
// part has the same three methods, and is named once, in a PartList. So no savepoint, rollback or commit can
// leave one out. The calls are resolved at compile time, since a payment ends every part and uses almost none.
//   PT1. roll_back_to() comes before the engine rolls back to its savepoint, and may come again for that mark.
//   PT2. end() comes after the engine's transaction has ended. After a rollback it may come again.
//   PT3. Neither fails. A mark that is value-initialised stands for the beginning of the transaction, since a
//        part may be made only after a savepoint.
#pragma once

#include <concepts>
#include <tuple>

#include "sql/types/transaction_end.h"

namespace spillway::sql {

template <typename Part>
concept TransactionPart = requires(Part part, const typename Part::Mark& mark) {
  { part.mark() } -> std::same_as<typename Part::Mark>;
  part.roll_back_to(mark);
  part.end(TransactionEnd::committed);
};

// It calls the parts in their order. Null stands for one that has not been needed so far.
template <TransactionPart... Parts>
class PartList {
 public:
  using Mark = std::tuple<typename Parts::Mark...>;

  explicit PartList(Parts*... parts) : parts_(parts...) {}

  Mark mark() const {
    return std::apply([](Parts*... part) { return Mark(part ? part->mark() : typename Parts::Mark()...); },
                      parts_);
  }
  void roll_back_to(const Mark& mark) const {
    std::apply([&](const auto&... of_part) { (roll_back(std::get<Parts*>(parts_), of_part), ...); }, mark);
  }
  void end(TransactionEnd how) const {
    std::apply([how](Parts*... part) { ((part ? part->end(how) : void()), ...); }, parts_);
  }

 private:
  static void roll_back(auto* part, const auto& mark) {
    if (part != nullptr) part->roll_back_to(mark);
  }

  std::tuple<Parts*...> parts_;
};

}  // namespace spillway::sql
