package placetest

import (
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
)

// A Rule answers a request to a gateway. The service answers any that it passes on.
type Rule func(w http.ResponseWriter, r *http.Request, service http.Handler)

// Behind returns the service as it is seen through a gateway, which plays a network's faults or another service's ways.
func (s Service) Behind(t testing.TB, rule Rule) Service {
	target, err := url.Parse(s.Endpoint)
	must(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport, proxy.ErrorLog = new(http.Transport), log.New(io.Discard, "", 0)
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { rule(w, r, proxy) }))
	t.Cleanup(func() {
		gateway.CloseClientConnections()
		gateway.Close()
	})
	s.Endpoint = gateway.URL
	return s
}

// Refuse answers with one of S3's errors.
func Refuse(w http.ResponseWriter, r *http.Request, status int, code string) {
	_, _ = io.Copy(io.Discard, r.Body) // If the client has gone, nobody reads the answer.
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code><Message>the gateway says %[1]s</Message></Error>", code)
}
