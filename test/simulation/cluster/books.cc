#include "books.h"

#include "base/bytes.h"

namespace spillway::simulation {

std::string Books::key_of(uint32_t number) const {
  std::string key = fmt::format("{:08}", number);
  key.resize(setup.key_bytes, 'k');
  return key;
}

uint32_t Books::number_in(Bytes key) { return std::atoi(std::string(key.substr(0, 8)).c_str()); }

std::string Books::value_of(Row row, uint32_t writer, int64_t amount) const {
  io::Random random((uint64_t{writer} << 32 | row.number) * 4 + static_cast<uint64_t>(row.table));
  const size_t filler_bytes = random.below(random.chance(0.01) ? 10 * KiB : setup.value_bytes);
  std::string value = std::string(bytes_of(writer)).append(bytes_of(amount));
  const size_t size = value.size() + filler_bytes;
  value.append(bytes_of(random.next()));
  while (value.size() < size) value.append(value, 0, size - value.size());
  return value;
}

TransactionNumber Books::writer_in(Bytes value) {
  return value.size() < sizeof(TransactionNumber) ? nobody : load<TransactionNumber>(value.data());
}

}  // namespace spillway::simulation
