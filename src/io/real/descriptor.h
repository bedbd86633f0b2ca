// Owns a file descriptor.
#pragma once

#include <unistd.h>

#include <utility>

namespace spillway::io {

class Descriptor {
 public:
  explicit Descriptor(int number) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(other.release()) {}
  ~Descriptor() {
    if (is_valid()) ::close(number_);
  }

  int number() const { return number_; }
  bool is_valid() const { return number_ >= 0; }
  int release() { return std::exchange(number_, -1); }

 private:
  int number_;
};

}  // namespace spillway::io
