#!/bin/bash
# in a throwaway checkout
go build -o bin/plain ./cmd/tappet && python3 $(dirname $0)/inject.py && go build -ldflags=-checklinkname=0 -o bin/tappet ./cmd/tappet
