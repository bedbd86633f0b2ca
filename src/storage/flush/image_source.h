// Somewhere that may have a page ready made, which spares the flusher building it from its runs.
#pragma once

#include <span>
#include <string>

#include "base/ids.h"

namespace spillway::storage {

struct WantedImage {
  PageId page{};
  Lsn version{};
  std::string image;  // Empty until it has been found.
};

class ImageSource {
 public:
  virtual ~ImageSource() = default;

  // Fills in those that it can get soon, intact and at exactly their version (R2). Only the tasks of
  // one worker call it.
  virtual void fetch(std::span<WantedImage> wanted) = 0;
};

}  // namespace spillway::storage
