find_package(CLI11 REQUIRED)
find_package(tomlplusplus REQUIRED)

spillway_library(cli LINKS spillway_cluster CLI11::CLI11 tomlplusplus::tomlplusplus
                     TEST_LINKS spillway_io_testing)

add_executable(spillway EXCLUDE_FROM_ALL main.cc)
target_link_libraries(spillway PRIVATE spillway_cli)
target_compile_definitions(spillway PRIVATE SPILLWAY_VERSION="${PROJECT_VERSION}")
if(SPILLWAY_SANITIZER STREQUAL "")
  target_link_libraries(spillway PRIVATE mimalloc)
endif()
