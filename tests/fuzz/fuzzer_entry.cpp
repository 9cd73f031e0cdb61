#include "fuzz_input.h"

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer's entry point.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  zephyr::run_fuzz_input({data, size});
  return 0;
}
