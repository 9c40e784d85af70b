find_package(benchmark QUIET)
if(benchmark_FOUND)
  add_executable(radio_bench EXCLUDE_FROM_ALL stages_bench.cpp)
  target_link_libraries(radio_bench PRIVATE tidelock_stages benchmark::benchmark)
endif()

# It needs libdnnl-dev, libfftw3-dev and libopenblas-serial-dev, which nothing else does.
find_library(DNNL dnnl)
find_library(FFTW_FLOAT fftw3f)
find_library(OPENBLAS openblas PATH_SUFFIXES openblas-serial)
if(DNNL AND FFTW_FLOAT AND OPENBLAS)
  add_executable(radio_peers EXCLUDE_FROM_ALL peers.cpp)
  target_link_libraries(radio_peers PRIVATE tidelock_stages fmt::fmt ${DNNL} ${FFTW_FLOAT} ${OPENBLAS})
endif()
