// The kernel keeps a process that waits for a hung disk, with its ports and its locks, even if it is killed.
// So a keeper leaves all calls to a local archive to a child, and waits only for a socket, which it can give
// up.
//   LA1. A write that it had begun may land at any later time. So a file of the log is written only by the
//        process that has created it. Otherwise a successor could find it empty, and have its log spoilt.
#pragma once

#include <memory>

#include "backup/server/local_repository.h"
#include "io/environment.h"

namespace spillway::backup {

// A program that can be such a child calls it first in main(). In the child, it does not return.
void enable_archive_processes(int argc, char** argv);

// The local repository, for an Archiver. Its calls give up when their task is cancelled. In a program that
// has not enabled that, such as a simulation, they are made in this process.
std::unique_ptr<LocalRepository> make_local_archive(io::Environment& environment);

}  // namespace spillway::backup
