"""What all scenarios are made of. In each, `n` is a faults.Nemesis."""
import time

SCENARIOS = {}


def scenario(**needs):
    """`needs` are fields of nemesis.Setting."""
    def register(story):
        SCENARIOS[story.__name__] = story, needs
        return story
    return register


def coded(machines=6, **needs):
    """Tells a scenario once more, as coded_NAME, on so many machines that its feeds are erasure-coded."""
    def register(story):
        SCENARIOS[f"coded_{story.__name__}"] = story, SCENARIOS[story.__name__][1] | needs | {"machines": machines}
        return story
    return register


def survive(n, fault):
    with fault:
        n.flows()
    n.settle()


def outlast(n, fault, seconds=1.5):
    """For a fault that may stop the graph for as long as it lasts."""
    with fault:
        time.sleep(seconds)
    n.settle()


def black_out(n, meanwhile=lambda: None):
    with n.powerless(*n.lab.machines, *n.lab.members):
        n.audit("after a power cut")
        meanwhile()
    n.settle()
