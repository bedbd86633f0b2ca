// A term is a chain of XXH3 hashes. Each is the seed of the next, and the first seed is the part's position.
//
//   An element of an array     Its key (key_format.cc)
//   A scalar in a jsonb        The keys of the objects around it, and then the scalar. Arrays add nothing
//   A key of the outer object  As if it were a string in an outer array. Not with jsonb_path_ops
//
// A string counts without its quotes and escapes. The kind of each piece of a jsonb is added to its seed.
#include "sql/rows/terms.h"

#include <xxhash.h>

#include <algorithm>

#include "base/check.h"
#include "sql/rows/key_format.h"
#include "sql/types/array.h"
#include "sql/types/codecs/big_endian.h"
#include "sql/types/descriptor.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {
namespace {

// Beyond the sum of a position and a kind, so that two parts have no seed in common.
constexpr uint64_t seeds_of_a_part = 16;

uint64_t chained(uint64_t seed, Json::Kind kind, Bytes piece) {
  return XXH3_64bits_withSeed(piece.data(), piece.size(), seed + static_cast<uint64_t>(kind));
}

uint64_t chained(uint64_t seed, Json scalar) {
  const Json::Kind kind = scalar.kind();
  return kind == Json::Kind::string ? chained(seed, kind, scalar.unquoted())
                                    : chained(seed, kind, scalar.identity());
}

void add_scalars(Json value, uint64_t path, size_t depth, IndexTerms& terms) {
  check_json_depth(depth);
  check_for_interrupts();
  if (value.is_scalar()) return terms.push_back(IndexTerm{chained(path, value)});
  const bool has_keys = value.kind() == Json::Kind::object;
  for (JsonParts parts(value); parts.next();)
    add_scalars(parts.value(), has_keys ? chained(path, parts.key()) : path, depth + 1, terms);
}

}  // namespace

void sort_terms(IndexTerms& terms) {
  std::ranges::sort(terms);
  terms.erase(std::ranges::unique(terms).begin(), terms.end());
}

void encode_term_entry(IndexTerm term, Bytes row_key, std::string& key) {
  key.clear();
  append_big_endian<uint64_t>(key, static_cast<uint64_t>(term));
  key.append(row_key);
}

Bytes row_key_after_term(Bytes entry_key) {
  if (entry_key.size() < sizeof(IndexTerm)) fail_damaged_row();
  return entry_key.substr(sizeof(IndexTerm));
}

TermFormat::TermFormat(const Table& table, const Index& index, size_t part)
    : type_(type_of(table, index.columns[part])),
      seed_(part * seeds_of_a_part),
      has_labels_(!type_.is_array && index.columns[part].operator_class != "jsonb_path_ops") {
  CHECK(has_terms(table, index.columns[part]));
}

void TermFormat::add_terms_of(Value value, IndexTerms& terms) const {
  if (value.is_null()) return;
  if (type_.is_array) return add_elements(value, terms);
  add_scalars(Json(value.bytes()), seed_, 0, terms);
  add_keys(Json(value.bytes()), terms);
}

// Most rows have the same keys, so those are a last resort.
void TermFormat::add_sought_terms(Value value, IndexTerms& terms) const {
  if (value.is_null()) return;
  if (type_.is_array) return add_elements(value, terms);
  const size_t known = terms.size();
  add_scalars(Json(value.bytes()), seed_, 0, terms);
  if (terms.size() == known) add_keys(Json(value.bytes()), terms);
}

void TermFormat::add_label(Value text, IndexTerms& terms) const {
  CHECK(has_labels_);
  if (!text.is_null()) terms.push_back(IndexTerm{chained(seed_, Json::Kind::string, text.bytes())});
}

void TermFormat::add_elements(Value array, IndexTerms& terms) const {
  const Type element = type_.element();
  const Array elements(array);
  std::string key;
  for (size_t position = 0; position < elements.size(); ++position) {
    check_for_interrupts();
    if (elements[position].is_null()) continue;
    key.clear();
    order_of(element).append_key(element, elements[position], key);
    terms.push_back(IndexTerm{XXH3_64bits_withSeed(key.data(), key.size(), seed_)});
  }
}

void TermFormat::add_keys(Json whole, IndexTerms& terms) const {
  if (!has_labels_ || whole.kind() != Json::Kind::object) return;
  for (JsonParts parts(whole); parts.next();) terms.push_back(IndexTerm{chained(seed_, parts.key())});
}

}  // namespace spillway::sql
