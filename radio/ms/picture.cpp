#include "radio/ms/picture.hpp"

#include <fitsio.h>
#include <fmt/format.h>
#include <png.h>

#include <algorithm>
#include <cmath>

#include "core/error.hpp"

namespace tidelock::radio {
namespace {

using Colour = std::array<std::uint8_t, 3>;

struct Point {
  double x = 0;
  double y = 0;
};

struct Image {
  long width = 0;
  long height = 0;
  std::vector<float> pixels;  // From the bottom row up.
  std::vector<Point> marks;
};

Image read_fits(const std::string& path, const SkyModel& expected) {
  // Once a call has set the status, the later ones do nothing.
  int status = 0;
  fitsfile* file = nullptr;
  std::array<long, 2> size = {};
  fits_open_diskfile(&file, path.c_str(), READONLY, &status);
  if (status != 0) throw BadInput(fmt::format("{} is not a FITS file", path));
  fits_get_img_size(file, 2, size.data(), &status);
  Image image = {size[0], size[1], std::vector<float>(size[0] * size[1]), {}};
  float blank = 0;
  fits_read_img(file, TFLOAT, 1, std::ssize(image.pixels), &blank, image.pixels.data(), nullptr, &status);

  Direction centre;
  Point origin;
  Point step;
  double rotation = 0;
  std::array<char, FLEN_VALUE> projection = {};
  fits_read_img_coord(file, &centre.ra_deg, &centre.dec_deg, &origin.x, &origin.y, &step.x, &step.y, &rotation,
                      projection.data(), &status);
  for (const Source& source : expected.sources) {
    Point at;
    int out_of_sight = status;
    fits_world_to_pix(source.place.ra_deg, source.place.dec_deg, centre.ra_deg, centre.dec_deg, origin.x, origin.y,
                      step.x, step.y, rotation, projection.data(), &at.x, &at.y, &out_of_sight);
    if (out_of_sight == 0) image.marks.push_back({at.x - 1, at.y - 1});
  }
  fits_close_file(file, &status);
  if (status != 0 || image.pixels.empty())
    throw BadInput(fmt::format("{} holds no image of the sky (FITS status {})", path, status));
  return image;
}

// From night blue through ember to white. The square root shows faint sources beside bright ones.
Colour colour_of(float share) {
  constexpr std::array<Colour, 5> kStops = {
      {{3, 4, 18}, {58, 22, 108}, {196, 58, 84}, {250, 166, 50}, {255, 255, 235}}};
  const float position = std::sqrt(share > 0 ? std::min(share, 1.0F) : 0) * (kStops.size() - 1);
  const std::size_t stop = std::min(static_cast<std::size_t>(position), kStops.size() - 2);
  Colour colour = {};
  for (std::size_t part = 0; part < colour.size(); ++part) {
    colour[part] = static_cast<std::uint8_t>(
        std::lerp(kStops[stop][part], kStops[stop + 1][part], position - static_cast<float>(stop)));
  }
  return colour;
}

}  // namespace

void draw_picture(const std::string& fits_path, const SkyModel& expected, const std::string& png_path) {
  const Image image = read_fits(fits_path, expected);
  const float peak = std::ranges::max(image.pixels);
  const double ring = static_cast<double>(image.width) / 24;
  std::vector<Colour> picture;
  for (long y = image.height - 1; y >= 0; --y) {
    for (long x = 0; x < image.width; ++x) {
      const bool on_ring = std::ranges::any_of(image.marks, [&](Point mark) {
        return std::abs(std::hypot(static_cast<double>(x) - mark.x, static_cast<double>(y) - mark.y) - ring) < 0.55;
      });
      picture.push_back(on_ring ? Colour{90, 190, 200} : colour_of(image.pixels[y * image.width + x] / peak));
    }
  }
  png_image png = {.version = PNG_IMAGE_VERSION,
                   .width = static_cast<png_uint_32>(image.width),
                   .height = static_cast<png_uint_32>(image.height),
                   .format = PNG_FORMAT_RGB};
  if (png_image_write_to_file(&png, png_path.c_str(), 0, picture.data(), 0, nullptr) == 0) {
    throw Failure(fmt::format("cannot write {}: {}", png_path, png.message));
  }
}

}  // namespace tidelock::radio
