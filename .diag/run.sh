#!/bin/bash
# run.sh TOP ARGS...
top=$1; shift
export DIAG=/dev/shm/diag; rm -rf $DIAG; mkdir -p $DIAG
[ -z "$PROF" ] || (sleep $PROF; touch $DIAG/prof) &
taskset -c 0-30 ${GEN:-bin/tappet} bench --binary bin/tappet --driver lean --connections 5 --clients 200000 --cores-per-node 5 --groups 20 --warmup 2s "$@" 2>&1 | grep -v -e ^start -e ^capac -e 'w p50'
python3 .diag/an.py $DIAG $top
