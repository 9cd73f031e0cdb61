/* For LD_PRELOAD: the host name slow.test resolves to 127.0.0.1 after LOOKUP_DELAY_S seconds. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int getaddrinfo(const char* host, const char* service, const struct addrinfo* hints,
                struct addrinfo** result) {
  __typeof__(&getaddrinfo) resolve = dlsym(RTLD_NEXT, "getaddrinfo");
  if (host != NULL && strcmp(host, "slow.test") == 0) {
    sleep(atoi(getenv("LOOKUP_DELAY_S")));
    host = "127.0.0.1";
  }
  return resolve(host, service, hints, result);
}
