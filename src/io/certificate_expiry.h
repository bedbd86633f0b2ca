// When the certificates that this process uses run out. Any thread may call it.
#pragma once

#include <chrono>
#include <map>
#include <string>

namespace spillway::io {

// For each file of certificates or authorities that a TlsContext has in use, the earliest end of those in it.
// It goes by what was last read, so a file that has been replaced counts only after a reload.
std::map<std::string, std::chrono::sys_seconds> certificate_expiries();

}  // namespace spillway::io
