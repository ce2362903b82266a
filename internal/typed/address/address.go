// Package address reads the addresses that people type.
package address

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strconv"
	"strings"

	"github.com/harrowgate/tappet/internal/typed"
)

// hostName wants more than digits in the last label. Otherwise it is a port, or a mistyped IP address.
var hostName = regexp.MustCompile(`^([\w-]+\.)*[\w-]*[A-Za-z_-][\w-]*\.?$`)

// An Address is a host and a port, either of which may have been left out.
type Address struct{ Host, Port string }

// Parse reads HOST:PORT, HOST or :PORT. An IPv6 address needs brackets only before a port.
func Parse(text string) (Address, error) {
	text = typed.Trim(text)
	if strings.HasPrefix(text, "[") && strings.HasSuffix(text, "]") {
		text = text[1 : len(text)-1]
	}
	switch {
	case strings.Contains(text, "://"):
		return Address{}, errors.New("it is a URL; give only the host and the port")
	case len(typed.List(text)) > 1:
		return Address{}, errors.New("it has a space or a comma; give one address, and no comment")
	case isIP(text):
		return Address{Host: text}, nil
	case !strings.Contains(text, ":"):
		return Address{Host: text}, checkHost(text)
	}
	host, port, err := net.SplitHostPort(text)
	if err != nil {
		return Address{}, err
	}
	number, err := strconv.ParseUint(port, 10, 16)
	if err != nil {
		return Address{}, fmt.Errorf("the port %q is not a number up to 65535", port)
	}
	return Address{host, fmt.Sprint(number)}, checkHost(host)
}

func isIP(host string) bool {
	_, err := netip.ParseAddr(host)
	return err == nil
}

func checkHost(host string) error {
	if host == "" || isIP(host) || hostName.MatchString(host) {
		return nil
	}
	return fmt.Errorf("%q is neither a host name nor an IP address", host)
}

func (a Address) String() string {
	if a.Port == "" {
		return a.Host
	}
	return net.JoinHostPort(a.Host, a.Port)
}

// Host reads a host alone.
func Host(text string) (string, error) {
	a, err := Parse(text)
	if a.Port != "" {
		return "", errors.New("give a host with no port")
	}
	return a.Host, err
}

// HostOrPort reads an address of which a part may be left to its default.
func HostOrPort(text string) (string, error) {
	a, err := Parse(text)
	if a.Port == "0" {
		return "", errors.New("nobody can connect to port 0")
	}
	return a.String(), err
}

// HostPort reads an address that must have a port.
func HostPort(text string) (string, error) {
	a, err := Parse(text)
	if err == nil && a.Port == "" {
		return "", errors.New("it has no port; give HOST:PORT, or [HOST]:PORT for IPv6")
	}
	return a.String(), err
}
