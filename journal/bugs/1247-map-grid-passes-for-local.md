# 1247: A map grid with the titles east and north was taken for metres from the site

**How it showed.** Antennas in UTM were put 6,600 km away, with exit code 0.

**Cause.** Those titles declared the frame, and so every check was skipped. They say the axes, and not the origin.

**Fix.** Unless `--layout-frame` is given, local places must lie near the site, whatever the file calls them.

**Cost.** An array that really is over 100 of its widths from `--site` needs `--layout-frame enu`.

**Test.** `LayoutFile.AMapGridIsRefusedWhateverItsTitles`.

**Found by** the review that listed the known bugs at 5a247431.
