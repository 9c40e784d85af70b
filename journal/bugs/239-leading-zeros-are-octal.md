# 239: `--retain 010000` kept 4,096 rounds

CLI11 converts whole numbers with `strtoull` in base 0, so a leading zero meant octal. It also turned `-1` and an overflow into the largest number.

`cli/command_line.hpp` replaces that one conversion with a decimal one, and every program includes it instead of CLI11. So it covers every option, present or future.

Test: `tests/system/cli/rounds_with_leading_zeros_are_decimal.py`. Cost: `0x10` is now refused, as `read --from` always did.

**Found by** the review that listed the known bugs at c29404f.
