find_package(Boost 1.74 REQUIRED COMPONENTS context)
find_package(OpenSSL REQUIRED)

spillway_library(io LINKS spillway_base Boost::context uring OpenSSL::SSL
                    TEST_LINKS spillway_base_testing)
