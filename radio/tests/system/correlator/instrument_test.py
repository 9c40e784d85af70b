"""A Measurement Set tells the truth about the instrument: where it stands, how its feeds point, and how noisy it is."""
# Cores: 1
import unittest

import numpy as np
from astropy.coordinates import EarthLocation
from casacore.tables import table

from radio_support.scratch import Scratch

SITE = -30.711, 21.444, 1035
PLACES = [(-30.7110, 21.4440, 1035), (-30.7100, 21.4450, 1041), (-30.7425, 21.4130, 1020)]


def itrf(latitude, longitude, height):
    return np.array([axis.value for axis in EarthLocation.from_geodetic(longitude, latitude, height).geocentric])


class Instrument(Scratch):
    def observe(self, integrations, *options, edges=0):
        self.design("--simulate", "--bandwidth", 1e6, *options)
        return self.export(self.simulate(integrations), "--flag-edges", edges)

    def test_antennas_are_where_astropy_puts_them_from_a_layout_in_any_frame(self):
        truth = np.array([itrf(*place) for place in PLACES])
        site = "--site={},{},{}".format(*SITE)
        for head, line, rows, options in (
                ("", "a{0} {1} {2} {3}", truth, []),
                ("", "a{0} {1} {2} {3}", PLACES, ["--layout-frame", "wgs84", site]),
                ("name,lon,lat,height\n", "a{0},{2},{1},{3}", PLACES, []),
                ("name,number,x,y,z\n", "a{0},{0},{1},{2},{3}", truth - itrf(*SITE), [site]),
                ("# observatory=MeerKAT\n# coordsys=XYZ\n", "{1} {2} {3} 1{0} a{0}", truth, [])):
            (self.folder / "layout").write_text(head + "\n".join(line.format(n, *row) for n, row in enumerate(rows)))
            path = self.observe(1, "--layout", self.folder / "layout", "--integration", 32, *options)
            antennas = table(path + "/ANTENNA", ack=False)
            np.testing.assert_allclose(antennas.getcol("POSITION"), truth, rtol=0, atol=1e-4, err_msg=head + line)
        self.assertEqual(list(antennas.getcol("DISH_DIAMETER")), [10, 11, 12])
        self.assertNotIn("telescope", self.said)

    def test_weights_give_the_noise_whatever_the_filter_and_the_gains(self):
        (self.folder / "gains").write_text("ant0 0-31 0.5\nant1 0-15 1.4\n")
        for taps in 1, 2, 4, 16:
            path = self.observe(60, "--inputs", 3, "--channels", 32, "--integration", 64, "--taps", taps,
                                "--gains", self.folder / "gains", "--sky", self.write_sky([]), edges=4)
            for first, second in (0, 1), (1, 2), (0, 0):
                rows = table(path, ack=False).query(f"ANTENNA1 = {first} and ANTENNA2 = {second} and rownumber() > 6")
                data, weights = (rows.getcol(name)[:, 4:-4] for name in ("DATA", "WEIGHT_SPECTRUM"))
                scatter = ((data - data.mean(axis=0)).real * np.sqrt(weights)).std()
                self.assertAlmostEqual(scatter, 1, delta=0.06, msg=(taps, first, second))
                np.testing.assert_allclose(rows.getcol("WEIGHT"), rows.getcol("SIGMA") ** -2, rtol=1e-5)
                np.testing.assert_allclose(rows.getcol("EXPOSURE"), rows.getcol("INTERVAL"))
            self.assertAlmostEqual(rows.getcol("SIGMA").mean() / data.real.std(), 1, delta=0.06)

    def test_the_sky_comes_back_from_the_products_by_way_of_the_feed_table(self):
        i, q, u, v = 1, 0.4, -0.6, 0.3
        sky = self.write_sky([dict(ra_deg=170, dec_deg=-50, flux=i, q=q, u=u, v=v)])
        for options, degrees in (([], (0, 90)), (["--telescope", "MWA"], (90, 0)),
                                 (["--feed-angles=-45,45"], (-45, 45)),
                                 (["--telescope", "MWA", "--feed-angles", "0,90"], (0, 90))):
            path = self.observe(1, "--inputs", 2, "--polarisations", 2, "--channels", 16, "--integration", 1024,
                                "--centre", "170,-50", "--sky", sky, *options)
            angles = table(path + "/FEED", ack=False).getcell("RECEPTOR_ANGLE", 0)
            np.testing.assert_allclose(np.degrees(angles), degrees)
            feeds = np.column_stack([np.cos(angles), np.sin(angles)])
            products = table(path, ack=False).getcell("DATA", 1)[4:-4].mean(axis=0).reshape(2, 2)
            np.testing.assert_allclose(feeds.T @ products @ feeds, [[i + q, u + 1j * v], [u - 1j * v, i - q]],
                                       atol=0.03)


if __name__ == "__main__":
    unittest.main()
