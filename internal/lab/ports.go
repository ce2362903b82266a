package lab

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"sync"
)

// Free ports are drawn from below the range that the kernel uses for outgoing connections.
// Otherwise a client could take a node's port while the node is down. They leave room for the ports that lie at an offset above a chosen one.
var portMin, portMax = portRange()

func portRange() (least, end int) {
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range") // only Linux says
	if _, err := fmt.Sscan(string(text), &end); err != nil || end < 8192 {
		end = 32000
	}
	return end / 3, end - plainPortOffset
}

// The owner of a port may be down just now. So each port that FreeAddr has returned is claimed
// by holding the UDP port of the same number, which every process on the machine can see.
var claims sync.Map

// FreeAddr returns a loopback address that is free for TCP, with the preferred port if it can.
func FreeAddr(preferred int) (string, error) {
	port := preferred
	for range 1000 {
		if port > 0 && ClaimPort(port) {
			return loopback(port), nil
		}
		port = portMin + rand.IntN(portMax-portMin)
	}
	return "", errors.New("found no free port on loopback")
}

// ClaimPort reports whether a port is free on loopback. If it is, nobody else can claim it while this process lives.
func ClaimPort(port int) bool {
	claim, err := net.ListenPacket("udp", loopback(port))
	if err != nil {
		return false
	}
	if free(loopback(port)) != nil {
		claim.Close()
		return false
	}
	claims.Store(port, claim)
	return true
}

func loopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

func free(addr string) error {
	tcp, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	return tcp.Close()
}
