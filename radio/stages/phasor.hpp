// Sines and cosines that are the same bits everywhere. libm's are not: they change with its version and the CPU.
// Only operations that IEEE 754 defines exactly are used here and in the rest of the correlator: + - * / sqrt floor.
#pragma once

namespace tidelock::radio {

inline constexpr double kPi = 3.141592653589793;

// Not std::complex, whose product goes through a library routine.
struct Phasor {
  double re = 1;
  double im = 0;
};

constexpr Phasor operator*(Phasor a, Phasor b) { return {a.re * b.re - a.im * b.im, a.re * b.im + a.im * b.re}; }

// exp(2 pi i turns), to within 1e-15.
Phasor phasor(double turns);

inline Phasor phasor_of_degrees(double degrees) { return phasor(degrees / 360); }
inline double sinc(double x) { return x == 0 ? 1 : phasor(x / 2).im / (kPi * x); }

}  // namespace tidelock::radio
