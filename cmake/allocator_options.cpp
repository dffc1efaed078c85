#include <jemalloc/jemalloc.h>

// Streams' state is accessed at random, and a TLB miss costs almost as much as the cache miss. Each arena keeps a few
// huge pages resident, so there are few; threads allocate from their own caches. Freed pages stay resident and serve
// allocations of any size, because one huge page fault can stop a shard for milliseconds on a virtual machine.
const char* malloc_conf = "thp:always,metadata_thp:always,narenas:2,dirty_decay_ms:-1,lg_extent_max_active_fit:64";
