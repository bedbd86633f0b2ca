// While a new program is on trial, a second process runs the old one, and only waits. So the way back needs nothing
// from a program that crashes or hangs, and no supervisor either.
#pragma once

#include "cli/node/inheritance.h"
#include "io/tasks/clock.h"

namespace spillway::cli {

// Starts the guard, and adds what the program on trial needs to `inheritance`. That program ends it.
Status start_trial_guard(int old_program, Inheritance& inheritance);

// For the guard. It returns once the guarded process has ended, or has been killed for outlasting its trial, and
// says whether this one is to take its place.
bool guard_trial(const Inheritance& inheritance);

}  // namespace spillway::cli
