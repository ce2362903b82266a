package lab

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
)

// Free ports are drawn from below the range that the kernel uses for outgoing connections.
// Otherwise a client could take a node's port while the node is down.
const portMin, portMax = 10000, 32000

// The owner of a port may be down just now. So each port that FreeAddr has returned is claimed
// by holding the UDP port of the same number, which every process on the machine can see.
var claims sync.Map

// FreeAddr returns a loopback address that is free for TCP, with the preferred port if it can.
func FreeAddr(preferred int) (string, error) {
	port := preferred
	for range 1000 {
		if addr := loopback(port); port > 0 && free(addr) == nil {
			if claim, err := net.ListenPacket("udp", addr); err == nil {
				claims.Store(addr, claim)
				return addr, nil
			}
		}
		port = portMin + rand.IntN(portMax-portMin)
	}
	return "", errors.New("found no free port on loopback")
}

func loopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

func free(addr string) error {
	tcp, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	return tcp.Close()
}
