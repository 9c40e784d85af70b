"""What the tests of the radio commands share."""
