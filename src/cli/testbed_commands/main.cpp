#include "cli/command_registry.h"

int main(int argc, char** argv) {
  return zephyr::run_command_line(argc, argv);
}
