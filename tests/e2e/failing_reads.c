// Preloaded into a relay: reads of log files fail with EIO while $FAILING_READS_FILE exists.
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  char link[64];
  char path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  const ssize_t length = readlink(link, path, sizeof path - 1);
  if (length > 4 && strcmp(path + length - 4, ".log") == 0 &&
      access(getenv("FAILING_READS_FILE"), F_OK) == 0) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, descriptor, buffer, size, offset);
}
