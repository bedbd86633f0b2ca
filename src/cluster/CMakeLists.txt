find_package(nlohmann_json REQUIRED)
find_package(prometheus-cpp REQUIRED)

# The status page is compiled in, so that the binary is all that a machine needs.
file(READ monitor/status_page.html status_page)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS monitor/status_page.html)
file(CONFIGURE OUTPUT status_page.inc CONTENT "R\"html(@status_page@)html\"" @ONLY)

spillway_library(cluster LINKS spillway_gateway spillway_backup spillway_memory nlohmann_json::nlohmann_json
                               prometheus-cpp::core
                         TEST_LINKS spillway_io_testing spillway_log_testing spillway_txn_testing)
target_include_directories(spillway_cluster PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
