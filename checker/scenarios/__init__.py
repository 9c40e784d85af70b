"""Each scenario is a story of faults, with a demand for progress wherever the promises give a right to one."""
# Importing them registers their scenarios.
from scenarios import (crowding, cuts, histories, mixups, network, operators, processes, quorums, reruns, runs, sickness,
                       storage, storms)
from scenarios.story import SCENARIOS
