// A value may have parts, such as the texts of a row. If its writer says where they lie, the engine
// compresses the long ones and stores each by itself. Then they need not be read or logged when only the rest
// is wanted.
//   VP1. Unless it asks otherwise, every reader gets the whole value, as it was written.
//   VP2. A reader may name parts that it does not want. Those of them that are stored by themselves then read
//        as a single zero byte.
//   VP3. Whoever has read a locked row in that way may write it back, and name parts that it has not changed.
//        Those stay as they are, whether they were left out or not.
#pragma once

#include <cstdint>
#include <vector>

#include "spillway/keys.h"

namespace spillway {

using PartSet = uint64_t;  // A bit for each part's number.
inline constexpr size_t max_value_parts = 64;

struct ValuePart {
  size_t number;  // It names the same part in every version of a value.
  Bytes bytes;    // Within the value.
};

class ValueLayout {
 public:
  // In ascending order, of their numbers too. It is asked only about long values.
  virtual std::vector<ValuePart> parts_of(Bytes value) const = 0;

 protected:
  ~ValueLayout() = default;
};

// What a reader makes of a value, for Transaction::answer_early().
class ValueProjection {
 public:
  // Whether it could not tell the two apart.
  virtual bool is_same_for(Bytes one, Bytes other) const = 0;

 protected:
  ~ValueProjection() = default;
};

}  // namespace spillway
