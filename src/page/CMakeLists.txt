spillway_library(page LINKS spillway_io lz4 TEST_LINKS spillway_io_testing)
