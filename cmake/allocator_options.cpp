#include <jemalloc/jemalloc.h>

// Streams' state is accessed at random, and a TLB miss costs almost as much as the cache miss. Each arena keeps a few
// huge pages resident, so there are few; threads allocate from their own caches. Freed pages serve allocations of
// any size, which saves page faults. They return to the kernel within 10 s, unless src/base/heap.h retains them.
// A thread's cache also holds the read buffer that OpenSSL allocates for each message.
const char* malloc_conf = "thp:always,metadata_thp:always,narenas:2,lg_extent_max_active_fit:64,tcache_max:131072";
