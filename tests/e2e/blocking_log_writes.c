// Preloaded into a relay: while $BLOCKING_WRITES_FILE exists, a write to the standard error blocks
// if that is a regular file.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static void wait_for_disk(int descriptor) {
  struct stat status;
  if (descriptor == STDERR_FILENO && fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode)) {
    while (access(getenv("BLOCKING_WRITES_FILE"), F_OK) == 0) {
      usleep(10000);
    }
  }
}

ssize_t write(int descriptor, const void* buffer, size_t size) {
  wait_for_disk(descriptor);
  return syscall(SYS_write, descriptor, buffer, size);
}

size_t fwrite(const void* buffer, size_t size, size_t count, FILE* file) {
  wait_for_disk(fileno(file));
  return ((typeof(fwrite)*)dlsym(RTLD_NEXT, "fwrite"))(buffer, size, count, file);
}
