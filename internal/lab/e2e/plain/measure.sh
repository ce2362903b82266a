#!/usr/bin/env bash
# Measures what forwarding costs, on a cluster of five nodes that it starts. It needs redis-benchmark and haproxy.
#
#   measure.sh TAPPET proxy    requests a second through one proxy, and the proxy's CPU time for each
#   measure.sh TAPPET peak     the nodes' CPU time and the waits, at the cluster addresses and then behind HAProxy
#
# NODE_CORES, PROXY_CORES and LOAD_CORES are lists for taskset. HAProxy runs on the proxy's.
set -euo pipefail
tappet=$1 all=$(taskset -cp $$ | awk '{print $NF}')
: "${NODE_CORES:=$all}" "${PROXY_CORES:=$all}" "${LOAD_CORES:=$all}" "${REQUESTS:=4000000}" "${RATE:=150000}" "${SEATS:=2000000}" "${GROUP_COUNT:=60}"
dir=$(mktemp -d)
trap 'kill $(jobs -p); wait; rm -r "$dir"' EXIT

taskset -c "$NODE_CORES" "$tappet" dev --dir "$dir/dev" --groups "$GROUP_COUNT" >"$dir/log" 2>&1 &
until [ -s "$dir/dev/nodes.json" ]; do
  kill -0 $! || { cat "$dir/log"; exit 1; }
  sleep 0.1
done
field() { grep -o "\"$1\": *\"\?[0-9.:]*" "$dir/dev/nodes.json" | grep -o '[0-9][0-9.:]*$'; }
await_port() { until [ "$(redis-cli -p 6379 PING 2>&1)" = PONG ]; do sleep 0.1; done; }
cpu_micros() { for pid; do cat /proc/"$pid"/stat; done | awk '{ticks += $14 + $15} END {print ticks * 10000}'; }

through_proxy() { # Its arguments are a command, the number of requests, of connections, and of requests in a pipeline.
  local before nodes_before rate
  before=$(cpu_micros "$proxy") nodes_before=$(cpu_micros $(field pid))
  rate=$(taskset -c "$LOAD_CORES" redis-benchmark -n "$2" -c "$3" -P "$4" -r 1000000 --threads "${THREADS:-4}" --csv $1 2>/dev/null | tail -1 | cut -d'"' -f4)
  echo "${1%% *}, $3 connections, pipelines of $4: ${rate%.*} a second;" \
    "ns of CPU each: proxy $((($(cpu_micros "$proxy") - before) * 1000 / $2)), nodes $((($(cpu_micros $(field pid)) - nodes_before) * 1000 / $2))"
}

peak() { # Its arguments are a driver, the connections to each address, and the address.
  local before seconds=${SECONDS_EACH:-20}
  taskset -c "$LOAD_CORES" "$tappet" bench --driver "$1" --connections "$2" --rate "$RATE" --seats "$SEATS" --check=false \
    --start-at $(($(date +%s) + ${SETUP:-40})) --duration "$((seconds + 2))s" "$3" >"$dir/bench" 2>&1 &
  sleep "${SETUP:-40}"
  before=$(cpu_micros $(field pid))
  sleep "$seconds"
  echo "$1: the nodes took $((($(cpu_micros $(field pid)) - before) * 1000 / seconds / RATE)) ns of CPU for each request"
  wait $! || true
  cat "$dir/bench"
}

if [ "$2" = proxy ]; then
  taskset -c "$PROXY_CORES" "${PROXY:-$tappet}" proxy "$(field addr | head -1)" 2>>"$dir/log" &
  proxy=$!
  await_port
  value=$(printf %064d 0)
  through_proxy "set key:__rand_int__ $value" "$REQUESTS" 200 16
  through_proxy "get key:__rand_int__" "$REQUESTS" 200 16
  through_proxy "get key:__rand_int__" "$REQUESTS" 200 64
  through_proxy "get key:__rand_int__" $((REQUESTS / 8)) 500 1
  through_proxy "publish channel $value" "$REQUESTS" 16 100
else
  printf 'defaults\n mode tcp\n timeout connect 1s\n timeout client 1h\n timeout server 1h\nlisten plain\n bind 127.0.0.1:6379\n option redis-check\n' >"$dir/haproxy.cfg"
  field plain | awk '{print " server n" NR, $1, "check"}' >>"$dir/haproxy.cfg"
  taskset -c "$PROXY_CORES" haproxy -f "$dir/haproxy.cfg" 2>>"$dir/log" &
  await_port
  peak rueidis 2 "$(field addr | head -1)"
  peak plain 10 127.0.0.1:6379
fi
