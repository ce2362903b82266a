// Package placetest gives tests an S3 service on loopback, and keys.
package placetest

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/ops/place"
)

const (
	weed = "/opt/seaweedfs/bin/weed"
	// Bucket exists in every Service.
	Bucket = "tappet"
)

// A Service is a SeaweedFS that runs until its test ends.
type Service struct {
	place.S3
	Process *os.Process // for tests that pause it
}

// Environment returns the AWS variables that lead a program to the service.
func (s Service) Environment() []string {
	return []string{"AWS_ENDPOINT_URL=" + s.Endpoint, "AWS_ENDPOINT_URL_S3=" + s.Endpoint, "AWS_REGION=" + s.Region,
		"AWS_ACCESS_KEY_ID=" + s.AccessKey, "AWS_SECRET_ACCESS_KEY=" + s.SecretKey, "AWS_SESSION_TOKEN="}
}

// Open returns the place s3://Bucket/prefix.
func (s Service) Open(t testing.TB, prefix string) place.Place {
	p, err := place.OpenS3("s3://"+Bucket+"/"+prefix, s.S3)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

// StartS3 starts a SeaweedFS on loopback, with its telemetry off. Outside CI, it skips the test if there is none.
func StartS3(t testing.TB) Service {
	if _, err := os.Stat(weed); err != nil && os.Getenv("CI") == "" {
		t.Skip("SeaweedFS is missing; .ci/install installs it")
	}
	dir, s := t.TempDir(), Service{S3: place.S3{Region: "us-east-1", AccessKey: "test", SecretKey: "testsecret"}}
	users := fmt.Sprintf(`{"identities":[{"name":"test","credentials":[{"accessKey":%q,"secretKey":%q}],"actions":["Admin","Read","Write","List"]}]}`, s.AccessKey, s.SecretKey)
	log, err := os.Create(filepath.Join(dir, "log"))
	must(t, err)
	defer log.Close()
	must(t, os.WriteFile(filepath.Join(dir, "users.json"), []byte(users), 0o600))
	args := []string{"-logtostderr", "server", "-dir=" + dir, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.peers=none",
		"-master.volumeSizeLimitMB=1024", "-volume.max=64", "-s3", "-s3.config=users.json", "-s3.iam=false", "-s3.port.iceberg=0"}
	var addr string
	for _, port := range []string{"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port.grpc", "s3.port"} {
		addr, err = lab.FreeAddr(0)
		must(t, err)
		_, number, _ := net.SplitHostPort(addr)
		args = append(args, "-"+port+"="+number)
	}
	s.Endpoint = "http://" + addr
	cmd := exec.Command(weed, args...)
	cmd.Dir, cmd.Stdout, cmd.Stderr, cmd.Env, cmd.SysProcAttr = dir, log, log, []string{"HOME=" + dir}, lab.ChildAttributes()
	must(t, cmd.Start())
	s.Process = cmd.Process
	t.Cleanup(func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	})
	if err := s.awaitWrites(t.Context(), addr); err != nil {
		text, _ := os.ReadFile(log.Name())
		t.Fatalf("SeaweedFS did not start: %v\n%s", err, text)
	}
	return s
}

// awaitWrites makes the bucket. Its second write waits some 13 s for more volumes, so two are done here.
func (s Service) awaitWrites(ctx context.Context, addr string) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	client, err := minio.New(addr, &minio.Options{Creds: credentials.NewStaticV4(s.AccessKey, s.SecretKey, ""), Region: s.Region, MaxRetries: 1})
	if err != nil {
		return err
	}
	for written := 0; written < 2; time.Sleep(50 * time.Millisecond) {
		_ = client.MakeBucket(ctx, Bucket, minio.MakeBucketOptions{Region: s.Region}) // if it is missing, the write fails
		if _, err = client.PutObject(ctx, Bucket, "ready", strings.NewReader("x"), 1, minio.PutObjectOptions{}); err == nil {
			written++
		} else if ctx.Err() != nil {
			return err
		}
	}
	return nil
}

// NewKeys returns a public key, and the path of a file with its secret key.
func NewKeys(t testing.TB) (public, secretFile string) {
	secret, public, err := place.NewKeys()
	must(t, err)
	secretFile = filepath.Join(t.TempDir(), "secret.key")
	must(t, os.WriteFile(secretFile, []byte(secret+"\n"), 0o600))
	return public, secretFile
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
