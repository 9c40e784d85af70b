#include "radio/stages/phasor.hpp"

#include <cmath>

namespace tidelock::radio {

Phasor phasor(double turns) {
  const double fraction = turns - std::floor(turns);
  const double quarters = std::floor(fraction * 4 + 0.5);
  const double angle = (fraction - quarters / 4) * (2 * kPi);

  // Taylor's series, innermost term first. Within an eighth of a turn, the first term left out is below 1e-17.
  const double square = angle * angle;
  double cosine = 1;
  double sine = 1;
  for (int n = 16; n > 0; n -= 2) {
    cosine = 1 - cosine * square * (1.0 / (n * (n - 1)));
    sine = 1 - sine * square * (1.0 / (n * (n + 1)));
  }
  sine *= angle;

  switch (static_cast<int>(quarters) % 4) {
    case 1: return {-sine, cosine};
    case 2: return {-cosine, -sine};
    case 3: return {sine, -cosine};
    default: return {cosine, sine};
  }
}

}  // namespace tidelock::radio
