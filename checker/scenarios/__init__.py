"""Each scenario is a story of faults, with a demand for progress wherever the promises give a right to one."""
from scenarios import crowding, network, processes, storage, storms  # Importing them registers their scenarios.
from scenarios.story import SCENARIOS
