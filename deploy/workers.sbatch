#!/bin/bash
# Lends workers to a running cluster:  sbatch --array=1-16 deploy/workers.sbatch /path/to/worker.toml
# Each is a job of its own, so it joins when Slurm has room for it. When one ends, its rows go to the others.
#SBATCH --job-name=slicefarm-worker
#SBATCH --nodes=1
#SBATCH --ntasks=1
#SBATCH --cpus-per-task=4
#SBATCH --mem=16G
#SBATCH --time=12:00:00
#SBATCH --requeue
set -euo pipefail

config=${1:?Give the path of the worker.toml that slicefarm roles wrote}

# A worker sees the job's memory by itself only where Slurm enforces it with a control group.
# Slurm gives it for the node or for each CPU, or not at all if the job may use the whole node's.
job_mb=${SLURM_MEM_PER_NODE:-$((${SLURM_MEM_PER_CPU:-0} * SLURM_CPUS_PER_TASK))}
flags=(--ephemeral --name "$SLURMD_NODENAME-$SLURM_JOB_ID" --cores "$SLURM_CPUS_PER_TASK")
((job_mb == 0)) || flags+=(--memory-mb $((job_mb / 2)))
"${SLICEFARM:-/opt/slicefarm/bin/slicefarm}" worker --config "$config" "${flags[@]}" &
worker=$!
trap 'kill "$worker"; wait "$worker"; exit "$?"' TERM INT
# Slurm kills whatever outlives this script, and a crashed worker's witness needs a moment to tell the leader.
wait "$worker" || { status=$?; sleep 5; exit "$status"; }
