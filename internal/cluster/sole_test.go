package cluster

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/gossip"
	"github.com/harrowgate/tappet/internal/core/placement"
)

func TestASoleNodeAsksEverySeedForANewerMap(t *testing.T) {
	for seed, learns := range map[string]bool{"itself by another name": false, "newer": true, "wiped": false, "down": false} {
		synctest.Test(t, func(t *testing.T) {
			m := open(t, t.TempDir())
			m.config.Seeds = []string{"down", seed}
			own, _ := placement.Found("c", []placement.Node{{Name: "n1", Nonce: m.nonce}}, 1)
			m.config.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
				if addr == "down" {
					return nil, net.ErrClosed
				}
				near, far := net.Pipe()
				go func() {
					var h hello
					_ = gossip.ReadFrame(far, &h, helloBytesMax)
					a, _ := m.consider(ctx, &h)
					if addr == "newer" {
						a.Map = own.Next().Encode()
					} else if addr == "wiped" {
						a = answer{Error: errNoCluster.Error()}
					}
					_ = gossip.WriteFrame(far, a)
				}()
				return near, nil
			}
			if err := m.admit(own); err != nil {
				t.Fatal(err)
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if m.askForNewerMap(ctx); m.gossip.News().Map.Version > own.Version != learns {
				t.Errorf("with a seed that is %s, it has map %d", seed, m.gossip.News().Map.Version)
			}
		})
	}
}
