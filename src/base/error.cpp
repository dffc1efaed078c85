#include "base/error.h"

#include <cstdio>
#include <cstdlib>

namespace eagerpipe {

void abort_on_failed_check(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "%s:%d: check failed: %s\n", file, line, condition);
  std::abort();
}

}  // namespace eagerpipe
