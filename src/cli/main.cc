#include "cli/program.h"

int main(int argc, char** argv) {
  return spillway::cli::run_spillway(argc, argv, spillway::cluster::start_database_role);
}
