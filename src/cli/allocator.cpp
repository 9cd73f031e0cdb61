// Configures mimalloc for the whole program; journal/small-frame-cost.md has the gains.
#ifndef ZEPHYR_USES_SANITIZERS

#include <mimalloc.h>

#include <cstring>
#include <new>

#include "base/prefetch.h"

namespace {

/// The environment variable MIMALLOC_LARGE_OS_PAGES=0 overrides this.
void configure_allocator() {
  mi_option_set_enabled_default(mi_option_large_os_pages, true);
  // A segment's buffer is reused after 2 s. With the default of 25 ms, the kernel would take its
  // pages back and zero them again each time; see journal/phone-cost.md.
  constexpr long decommit_delay_ms = 2500;
  mi_option_set_default(mi_option_decommit_delay, decommit_delay_ms);
}

// mimalloc maps the main thread's first segment when a shared library's constructor allocates, so
// `main` is too late.
[[gnu::section(".preinit_array"), gnu::used]] constexpr auto preinitializer = &configure_allocator;

}  // namespace

// Frames live for hundreds of milliseconds, so a free block is rarely in the cache. A new block
// still starts with its free-list link, which is the result of the next allocation of this size.
// With any other content the prefetch is useless, but harmless.
void* operator new(size_t size) {
  void* const block = mi_new(std::max(size, sizeof(void*)));
  // Keeps the compiler from treating the content as undefined.
  asm volatile("" : : "r"(block) : "memory");
  const void* next_block = nullptr;
  std::memcpy(static_cast<void*>(&next_block), block, sizeof(next_block));
  if (next_block != nullptr) {
    zephyr::prefetch_buffer(next_block, size);
  }
  return block;
}

void operator delete(void* block) noexcept {
  mi_free(block);
}

void operator delete(void* block, size_t /*size*/) noexcept {
  mi_free(block);
}

#endif
