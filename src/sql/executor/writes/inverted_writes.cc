// The part of TableWriter that keeps inverted indexes, in which a row has an entry for each of its terms.
#include <algorithm>

#include "sql/executor/writes/table_writer.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {

// A change of one field of a document costs two entries, however many others it has.
void TableWriter::change_terms(EntryQueue& entries, const Index& index, Bytes old_key, const Value* old_row,
                               Bytes new_key, const Value* new_row) const {
  const IndexTerms before = old_row == nullptr ? IndexTerms() : format_of(index).terms_of(old_row);
  const IndexTerms after = new_row == nullptr ? IndexTerms() : format_of(index).terms_of(new_row);
  const bool stays = old_key == new_key;
  std::string& entry = entries.execution().buffers().index_key;
  for (const IndexTerm term : before) {
    check_for_interrupts();
    if (stays && std::ranges::binary_search(after, term)) continue;
    encode_term_entry(term, old_key, entry);
    entries.remove(index, entry, {});
  }
  for (const IndexTerm term : after) {
    check_for_interrupts();
    if (stays && std::ranges::binary_search(before, term)) continue;
    encode_term_entry(term, new_key, entry);
    check_key_size(index, entry);
    entries.add(index, entry, {}, new_row, /*can_conflict=*/false);
  }
}

}  // namespace spillway::sql
