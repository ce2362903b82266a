package place

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"net"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/harrowgate/tappet/internal/base/pause"
)

const (
	// partBytes is what an upload of unknown length holds in memory. S3 takes 10,000 parts, so such an object may have 160 GiB.
	partBytes = 16 << 20
	// pageNames is as many as S3 lists in one request.
	pageNames = 1000
	// writeIDKey is the metadata by which a write whose answer was lost knows its own object.
	writeIDKey = "Tappet-Write"
	// conflict is Amazon's way to say that a conditional write should be tried again. The library does not know it.
	conflict = "ConditionalRequestConflict"
)

// S3 says how to reach an S3 service.
type S3 struct {
	Endpoint                           string // a URL
	Region                             string // If it is empty, the service is asked.
	AccessKey, SecretKey, SessionToken string
	// Tries is how often a request is sent before it fails, by default 10. That many can take 8 s, and if the context ends first, their error is lost.
	Tries int
	// SilenceMax is how long a connection may stall, by default 30 s.
	SilenceMax time.Duration
}

// S3FromEnvironment reads the usual AWS variables. Credentials come from nowhere else: no file is read, and no metadata service is asked.
func S3FromEnvironment() S3 {
	return S3{
		Endpoint:     cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com"),
		Region:       cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
		AccessKey:    os.Getenv("AWS_ACCESS_KEY_ID"),
		SecretKey:    os.Getenv("AWS_SECRET_ACCESS_KEY"),
		SessionToken: os.Getenv("AWS_SESSION_TOKEN"),
	}
}

type bucket struct {
	client              minio.Core
	tries               int
	where, name, prefix string
}

func splitBucket(where string) (name, prefix string, _ error) {
	name, prefix, _ = strings.Cut(strings.TrimPrefix(where, s3Scheme), "/")
	if err := s3utils.CheckValidBucketName(name); err != nil {
		return "", "", fmt.Errorf("%s is not of the form s3://bucket/prefix: %w", where, err)
	}
	if prefix = strings.TrimRight(prefix, "/"); prefix == "" {
		return name, "", nil
	}
	if !fs.ValidPath(prefix) || prefix == "." {
		return "", "", fmt.Errorf("the prefix of %s has an empty part, or one that is only dots; write it as s3://bucket/one/two", where)
	}
	return name, prefix + "/", nil
}

// OpenS3 returns the place s3://bucket/prefix of a service. The bucket must exist by the time it is used.
func OpenS3(where string, service S3) (Place, error) {
	name, prefix, err := splitBucket(where)
	if err != nil {
		return nil, err
	}
	if service.AccessKey == "" || service.SecretKey == "" {
		return nil, unavailable{fmt.Errorf("%s needs credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment", where)}
	}
	endpoint, err := url.Parse(service.Endpoint)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, unavailable{fmt.Errorf("the S3 endpoint %q is not of the form https://host:port; correct AWS_ENDPOINT_URL", service.Endpoint)}
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	dial, tries := transport.DialContext, cmp.Or(service.Tries, minio.MaxRetry)
	transport.DialContext = func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := dial(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		return impatientConn{conn, cmp.Or(service.SilenceMax, 30*time.Second)}, nil
	}
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(service.AccessKey, service.SecretKey, service.SessionToken),
		Secure: endpoint.Scheme == "https",
		Region: service.Region, Transport: transport, MaxRetries: tries,
	})
	if err != nil {
		return nil, fmt.Errorf("the S3 endpoint %q: %w", service.Endpoint, err)
	}
	return &bucket{client: *client, tries: tries, where: where, name: name, prefix: prefix}, nil
}

func (b *bucket) String() string { return b.where }

// explain names the object, and gives the error of a file system where there is one.
func (b *bucket) explain(verb, name string, err error) error {
	if err == nil {
		return nil
	}
	switch code := minio.ToErrorResponse(err).Code; {
	case code == minio.NoSuchKey:
		err = fs.ErrNotExist
	case code == minio.PreconditionFailed:
		err = fs.ErrExist
	case code == minio.InvalidObjectState:
		err = unavailable{ErrCold}
	default:
		err = unavailable{err}
	}
	return &fs.PathError{Op: verb, Path: s3Scheme + b.name + "/" + b.prefix + name, Err: err}
}

func (b *bucket) Put(ctx context.Context, name string, r io.Reader) error {
	size := int64(-1)
	if known, ok := r.(interface{ Len() int }); ok {
		size = int64(known.Len())
	}
	return b.explain("put", name, b.write(ctx, name, r, size, minio.PutObjectOptions{PartSize: partBytes}, rand.Text()))
}

func (b *bucket) Create(ctx context.Context, name string, data []byte) error {
	options, id := minio.PutObjectOptions{DisableMultipart: true}, rand.Text()
	options.SetMatchETagExcept("*")
	for try := 1; ; try++ {
		err := b.write(ctx, name, bytes.NewReader(data), int64(len(data)), options, id)
		if minio.ToErrorResponse(err).Code != conflict || try == b.tries || !pause.For(ctx, minio.DefaultRetryUnit) {
			return b.explain("create", name, err)
		}
	}
}

// write succeeds if the object is there with its id. When an answer is lost, the library sends the request again, and the service
// then refuses what it has already done.
func (b *bucket) write(ctx context.Context, name string, r io.Reader, size int64, options minio.PutObjectOptions, id string) error {
	options.UserMetadata = map[string]string{writeIDKey: id}
	// A bucket with Object Lock refuses an upload that has no checksum. For Google's, the library cannot sum one of unknown length.
	options.SendContentMd5 = size >= 0 || !s3utils.IsGoogleEndpoint(*b.client.EndpointURL())
	_, err := b.client.Client.PutObject(ctx, b.name, b.prefix+name, r, size, options)
	if code := minio.ToErrorResponse(err).Code; code != minio.PreconditionFailed && code != minio.NoSuchUpload {
		return err
	}
	switch found, statErr := b.client.StatObject(ctx, b.name, b.prefix+name, minio.StatObjectOptions{}); {
	case statErr != nil && minio.ToErrorResponse(statErr).Code != minio.NoSuchKey:
		return statErr
	case found.UserMetadata[writeIDKey] == id:
		return nil
	}
	return err
}

func (b *bucket) List(ctx context.Context, prefix string) ([]Object, error) {
	return b.list(ctx, prefix, "", math.MaxInt)
}

func (b *bucket) Page(ctx context.Context, prefix, after string) (page Page, _ error) {
	objects, err := b.list(ctx, prefix, after, pageNames)
	for _, o := range objects {
		page.Names = append(page.Names, o.Name)
	}
	page.More = len(objects) == pageNames
	return page, err
}

func (b *bucket) list(ctx context.Context, prefix, after string, most int) (objects []Object, _ error) {
	options := minio.ListObjectsOptions{Prefix: b.prefix + prefix, Recursive: true}
	if after != "" {
		options.StartAfter = b.prefix + after
	}
	for object := range b.client.ListObjectsIter(ctx, b.name, options) {
		if object.Err != nil {
			return nil, b.explain("list", prefix, object.Err)
		}
		if name := strings.TrimPrefix(object.Key, b.prefix); name > after && !strings.HasSuffix(name, "/") { // some services list folders
			if objects = append(objects, Object{Name: name, Bytes: object.Size}); len(objects) == most {
				break
			}
		}
	}
	slices.SortFunc(objects, func(a, b Object) int { return strings.Compare(a.Name, b.Name) })
	return objects, b.explain("list", prefix, ctx.Err()) // the library ends a list silently when the context does
}

func (b *bucket) Delete(ctx context.Context, name string) error {
	return ignoreAbsence(b.explain("delete", name, b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{})))
}

func (b *bucket) DeleteUnfinished(ctx context.Context, folder string) (err error) {
	for upload := range b.client.ListIncompleteUploads(ctx, b.name, b.prefix+folder, true) { // It must be read to its end.
		if upload.Err != nil {
			err = errors.Join(err, upload.Err)
		} else if abortErr := b.client.AbortMultipartUpload(ctx, b.name, upload.Key, upload.UploadID); minio.ToErrorResponse(abortErr).Code != minio.NoSuchUpload {
			err = errors.Join(err, abortErr)
		}
	}
	return b.explain("abort the uploads in", folder, err)
}
