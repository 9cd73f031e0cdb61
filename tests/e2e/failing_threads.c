/* For LD_PRELOAD: no thread starts after the storage thread, the last one of a relay's start. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <stdatomic.h>
#include <string.h>

static atomic_bool is_at_limit;

int pthread_setname_np(pthread_t thread, const char* name) {
  (void)thread;
  if (strcmp(name, "storage") == 0) {
    is_at_limit = 1;
  }
  return 0;
}

int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*run)(void*),
                   void* argument) {
  __typeof__(&pthread_create) create = dlsym(RTLD_NEXT, "pthread_create");
  return is_at_limit ? EAGAIN : create(thread, attributes, run, argument);
}
