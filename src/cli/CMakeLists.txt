find_package(CLI11 REQUIRED)
find_package(tomlplusplus REQUIRED)

spillway_library(cli LINKS spillway_cluster CLI11::CLI11 tomlplusplus::tomlplusplus
                     TEST_LINKS spillway_io_testing)

add_executable(spillway main.cc)
target_link_libraries(spillway PRIVATE spillway_cli)
# The release archive brings its libraries along. Unlike RUNPATH, RPATH also finds what those need.
set_target_properties(spillway PROPERTIES BUILD_RPATH "$ORIGIN/../lib/spillway")
target_link_options(spillway PRIVATE LINKER:--disable-new-dtags)
# A node tells programs apart by it.
target_link_options(spillway_cli INTERFACE LINKER:--build-id)
if(SPILLWAY_SANITIZER STREQUAL "")
  target_link_libraries(spillway PRIVATE mimalloc)
else()
  # No test runs it there. For a cluster under a sanitizer: ninja -C build-address spillway
  set_target_properties(spillway PROPERTIES EXCLUDE_FROM_ALL TRUE)
endif()
target_link_options(spillway PRIVATE ${SPILLWAY_WHOLE_PROGRAM_LINK_OPTIONS})
