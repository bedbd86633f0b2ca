# The library is the layers up to txn. After `cmake --install`, find_package(Spillway) gives Spillway::spillway.
include(CMakePackageConfigHelpers)

add_library(spillway_library INTERFACE)
add_library(Spillway::spillway ALIAS spillway_library)
set_target_properties(spillway_library PROPERTIES EXPORT_NAME spillway)
target_link_libraries(spillway_library INTERFACE spillway_txn)
target_compile_features(spillway_library INTERFACE cxx_std_20)
install(TARGETS spillway_library EXPORT Spillway INCLUDES DESTINATION include include/spillway/internal)
install(DIRECTORY include/spillway DESTINATION include)

foreach(layer base io page log storage memory pool btree txn)
  install(TARGETS spillway_${layer} EXPORT Spillway ARCHIVE DESTINATION lib)
  install(DIRECTORY src/${layer} DESTINATION include/spillway/internal
          FILES_MATCHING PATTERN *.h PATTERN testing EXCLUDE)
endforeach()

write_basic_package_version_file(SpillwayConfigVersion.cmake COMPATIBILITY SameMinorVersion)
install(EXPORT Spillway NAMESPACE Spillway:: FILE SpillwayTargets.cmake DESTINATION lib/cmake/Spillway)
install(FILES cmake/SpillwayConfig.cmake ${PROJECT_BINARY_DIR}/SpillwayConfigVersion.cmake
        DESTINATION lib/cmake/Spillway)
