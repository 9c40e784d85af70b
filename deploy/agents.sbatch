#!/bin/bash
#SBATCH --job-name=tidelock
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --no-kill
#
# One agent, and its receivers, on each node of a Slurm allocation, until the job ends. The arguments go to every agent:
#
#   sbatch --nodes=20 --time=12:00:00 agents.sbatch /scratch/$USER/tidelock --etcd http://etcd1:2379 --key ~/tidelock.key
#   tidelock submit graph.toml --machines 20 --etcd http://etcd1:2379 --key ~/tidelock.key
#
# The first is a folder on each node's own disk: two copies on one shared file system are one copy. If the site wipes it
# after a job, run `tidelock export` before the job ends. --no-kill keeps the job alive when it loses a node.
#
# If Slurm knows the switches (topology/tree), each agent takes the one that its node hangs from for its rack.
set -eu
[ $# -ge 2 ] || { echo "usage: sbatch [--nodes=N] $0 DIR --etcd URL --key FILE [AGENT OPTIONS]" >&2; exit 2; }

# Starts the agent again after anything but a clean stop (0) or a mistake in its options (2). If the receivers'
# service dies, the agent starts another.
keep_agent_running='
  dir=$1; shift
  case ${SLURM_TOPOLOGY_ADDR-} in *.*) switches=${SLURM_TOPOLOGY_ADDR%.*}; set -- --rack "${switches##*.}" "$@" ;; esac
  tidelock receivers --dir "$dir/$SLURMD_NODENAME" &
  trap "kill $! 2>/dev/null; wait" EXIT
  while :; do
    tidelock agent --name "$SLURMD_NODENAME" --dir "$dir/$SLURMD_NODENAME" --listen 0.0.0.0:0 "$@"
    case $? in 0) exit 0 ;; 2) exit 2 ;; esac
    sleep 0.5
  done'
exec srun --ntasks-per-node=1 --whole --cpu-bind=none --no-kill --kill-on-bad-exit=0 --wait=0 --label \
  bash -c "$keep_agent_running" agent "$@"
