// Angles as catalogues, astropy and CASA write them. These give degrees, and throw BadInput.
#pragma once

#include <string>

namespace tidelock::radio {

// -63.7, -63.7deg, -1.11rad, -63:42:45.6, -63 42 45.6, -63d42m45.6s, -63°42'45.6" or -63.42.45.6.
double parse_degrees(const std::string& text);
// The same, or with N, S, E or W after it in place of a sign.
double parse_latitude(const std::string& text);
double parse_longitude(const std::string& text);
// A lone number is in degrees. 19:39:25.03, 19 39 25.03 and 19h39m25.03s are in hours.
double parse_right_ascension(const std::string& text);

}  // namespace tidelock::radio
