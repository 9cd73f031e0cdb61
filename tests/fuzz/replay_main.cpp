// Runs a fuzzer on each file of a directory, in the builds without libFuzzer.

#include <filesystem>

#include "base/file_io.h"
#include "fuzz_input.h"

int main(int argument_count, char** arguments) {
  using namespace zephyr;
  require_property(argument_count == 2, "the only argument is the corpus directory");
  size_t input_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator(arguments[1])) {
    // The last line names the input that aborted the process.
    std::fprintf(stderr, "%s\n", entry.path().filename().c_str());
    const std::string text = read_file(entry.path());
    run_fuzz_input(Bytes(text.begin(), text.end()));
    ++input_count;
  }
  require_property(input_count > 0, "the corpus has an input");
  return 0;
}
