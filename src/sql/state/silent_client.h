#pragma once

#include "sql/state/client.h"

namespace spillway::sql {

// A Client that ignores all that it is told, and has no COPY data.
class SilentClient : public Client {
 public:
  void describe(std::span<const ResultColumn> /*columns*/) override {}
  void row(std::span<const Value> /*values*/) override {}
  void complete(const Completion& /*completion*/) override {}
  void notice(NoticeLevel /*level*/, const SqlError& /*notice*/) override {}
  bool deallocate(std::string_view /*name*/) override { return false; }
  bool has_portal(std::string_view /*name*/) const override { return false; }
  void begin_copy_in(size_t /*columns*/, bool /*binary*/) override {}
  std::optional<Bytes> read_copy_data() override { return std::nullopt; }
  void begin_copy_out(size_t /*columns*/, bool /*binary*/) override {}
  void write_copy_data(Bytes /*line*/) override {}
  void end_copy_out() override {}
  void begin_copy_both() override {}
  void write_stream_data(std::span<const Bytes> /*parts*/, absl::FunctionRef<void(Bytes)> /*take*/) override {
  }
  bool exchange_copy_data(std::chrono::nanoseconds /*patience*/,
                          absl::FunctionRef<void(Bytes)> /*take*/) override {
    return false;
  }
};

}  // namespace spillway::sql
