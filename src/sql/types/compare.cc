#include "sql/types/compare.h"

#include <cmath>

#include "sql/types/array.h"
#include "sql/types/composite.h"
#include "sql/types/error.h"
#include "sql/types/interrupts.h"
#include "sql/types/object_reference.h"
#include "sql/types/utf8.h"

namespace spillway::sql {
namespace {

using enum TypeId;

template <typename Number>
int order(Number left, Number right) {
  return (left > right) - (left < right);
}

// NaN equals itself and follows every number.
int compare_floating(double left, double right) {
  if (std::isnan(left) || std::isnan(right)) return order(std::isnan(left), std::isnan(right));
  return order(left, right);
}

int compare_arrays(Type element, Array left, Array right) {
  for (size_t index = 0; index < std::min(left.size(), right.size()); ++index) {
    if (const int result = compare(element, left[index], right[index]); result != 0) return result;
  }
  if (left.size() != right.size() || left.size() == 0) return order(left.size(), right.size());
  return order(left.lower_bound(), right.lower_bound());
}

int compare_composites(Composite left, Composite right) {
  for (size_t field = 0; field < std::min(left.size(), right.size()); ++field) {
    const Type type = left.type_of(field);
    if (type != right.type_of(field)) fail(sqlstate::datatype_mismatch, "cannot compare dissimilar records");
    if (const int result = compare(type, left[field], right[field]); result != 0) return result;
  }
  return order(left.size(), right.size());
}

}  // namespace

int compare(Type type, Value left, Value right) {
  check_for_interrupts();
  if (left.is_null() || right.is_null()) return order(left.is_null(), right.is_null());
  if (is_ordered_as_integer(type)) return order(left.integer(), right.integer());
  if (type.is_array) return compare_arrays(type.element(), Array(left), Array(right));
  switch (type.id) {
    case TypeId::numeric:
      return compare(left.numeric(), right.numeric());
    case float8:
      return compare_floating(left.floating(), right.floating());
    case interval:
      return order(left.interval().span_micros(), right.interval().span_micros());
    case bpchar:
      return order(without_padding(left.bytes()).compare(without_padding(right.bytes())), 0);
    case regclass:
    case regtype:
    case regnamespace:
    case regproc:
      return order(ObjectReference(left).oid(), ObjectReference(right).oid());
    case record:
      return compare_composites(Composite(left), Composite(right));
    default:
      return order(left.bytes().compare(right.bytes()), 0);
  }
}

}  // namespace spillway::sql
