#pragma once

namespace spillway::cli {

// Lets `systemctl start` return, so that it fails if the node never gets this far. Without systemd it does
// nothing.
void tell_systemd_of_start();
bool runs_under_systemd();

}  // namespace spillway::cli
