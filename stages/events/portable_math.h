// Elementary functions made of IEEE 754 basic operations. The C library selects its versions by processor, and they
// differ in the last bit, which would make a replayed result differ from the original.
#pragma once

#include <algorithm>
#include <cmath>
#include <numbers>

namespace eagerpipe {

/// e^x, with a relative error below 1e-13. `x` is clamped to [-700, 700].
inline double compute_exp(double x) {
  if (std::isnan(x)) {
    return x;
  }
  x = std::clamp(x, -700.0, 700.0);
  const int exponent = static_cast<int>(x * std::numbers::log2e + (x < 0 ? -0.5 : 0.5));
  const double remainder = x - exponent * std::numbers::ln2;
  double sum = 1;
  for (int order = 13; order > 0; --order) {
    sum = 1 + sum * remainder / order;
  }
  return std::ldexp(sum, exponent);
}

/// The natural logarithm of a finite `x` > 0, with an absolute error below 1e-13.
inline double compute_log(double x) {
  int exponent = 0;
  const double mantissa = std::frexp(x * std::numbers::sqrt2, &exponent) * std::numbers::sqrt2;
  // log(mantissa) = 2 atanh(ratio), and the mantissa is within a factor of sqrt(2) of 1.
  const double ratio = (mantissa - 1) / (mantissa + 1);
  double sum = 0;
  for (int order = 19; order > 0; order -= 2) {
    sum = 1.0 / order + sum * ratio * ratio;
  }
  return 2 * ratio * sum + (exponent - 1) * std::numbers::ln2;
}

}  // namespace eagerpipe
