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

// handedOut holds the addresses that FreeAddr has returned: their owners may be down just now.
var handedOut sync.Map

// FreeAddr returns a loopback address that is free for TCP and UDP, with the preferred port if it can.
func FreeAddr(preferred int) (string, error) {
	port := preferred
	for range 1000 {
		if addr := loopback(port); port > 0 && free(addr) == nil {
			if _, taken := handedOut.LoadOrStore(addr, true); !taken {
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
	defer tcp.Close()
	udp, err := net.ListenPacket("udp", addr)
	if err != nil {
		return err
	}
	return udp.Close()
}
