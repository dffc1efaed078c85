#include <jemalloc/jemalloc.h>

// Streams' state is accessed at random, and a TLB miss costs almost as much as the cache miss. Each arena keeps a few
// huge pages resident, so there are few; threads allocate from their own caches.
const char* malloc_conf = "thp:always,metadata_thp:always,narenas:2";
