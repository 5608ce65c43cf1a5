package remote

import (
	"cmp"
	"context"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"fmt"
	"math/big"
	"net/http"
	"net/url"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/arn"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	awsconfig "github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/kms"
	"github.com/aws/aws-sdk-go-v2/service/kms/types"
	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/node/awskeys"
	"github.com/kestrel-perps/kestrel/internal/signer/keys"
)

const (
	// kmsCalls at once reach AWS's default quota of 1,000 a second, if each takes a quarter of a second.
	kmsCalls = 256
	// kmsOpenTries outlast the throttling that a signer meets if it starts during a burst.
	kmsOpenTries = 8
)

// kmsKey is a key in AWS KMS, named like awskms:alias/NAME?region=REGION.
type kmsKey struct {
	client *kms.Client
	id     string
}

// openKMS also returns a name for the quota that the key shares.
func openKMS(ctx context.Context, uri *url.URL) (device, string, error) {
	query, id := uri.Query(), cmp.Or(uri.Opaque, strings.TrimPrefix(uri.Path, "/"))
	if err := only(query, "region", "endpoint"); err != nil {
		return nil, "", err
	}
	if id == "" || uri.Host != "" {
		return nil, "", errors.New("write a key in AWS KMS as awskms:KEY?region=REGION, where KEY is its ID, its ARN or alias/NAME")
	}
	named, _ := arn.Parse(id) // Any other ID names no region.
	options := []func(*awsconfig.LoadOptions) error{
		awsconfig.WithRegion(cmp.Or(query.Get("region"), named.Region)), awsconfig.WithRetryMaxAttempts(kmsOpenTries),
		awsconfig.WithHTTPClient(awshttp.NewBuildableClient().WithTransportOptions(func(t *http.Transport) {
			t.MaxIdleConns, t.MaxIdleConnsPerHost = kmsCalls, kmsCalls
			// With HTTP/1.1 a call that runs out of time closes its connection. With HTTP/2 all would go on using one that is dead.
			t.Protocols = new(http.Protocols)
			t.Protocols.SetHTTP1(true)
			t.TLSClientConfig.NextProtos = nil
		})),
	}
	endpoint := query.Get("endpoint")
	if endpoint != "" {
		written, err := awskeys.Written(ctx)
		if err != nil {
			return nil, "", err
		}
		options = append(options, awsconfig.WithCredentialsProvider(credentials.StaticCredentialsProvider{Value: written}))
	}
	settings, err := awsconfig.LoadDefaultConfig(ctx, options...)
	if err != nil {
		return nil, "", err
	}
	if settings.Region == "" {
		return nil, "", errors.New("the key's region is not known: add ?region=REGION to its URI")
	}
	client := kms.NewFromConfig(settings, func(o *kms.Options) {
		if endpoint != "" {
			o.BaseEndpoint = &endpoint
		}
	})
	return &kmsKey{client, id}, settings.Region + " " + endpoint, nil
}

func (k *kmsKey) public(ctx context.Context) ([]byte, error) {
	answer, err := k.client.GetPublicKey(ctx, &kms.GetPublicKeyInput{KeyId: &k.id})
	if err != nil {
		return nil, err
	}
	if answer.KeySpec != types.KeySpecEccSecgP256k1 {
		return nil, fmt.Errorf("the key's spec is %s, and must be %s", answer.KeySpec, types.KeySpecEccSecgP256k1)
	}
	var info struct { // crypto/x509 does not know the curve.
		Algorithm pkix.AlgorithmIdentifier
		Point     asn1.BitString
	}
	_, err = asn1.Unmarshal(answer.PublicKey, &info)
	return info.Point.Bytes, err
}

// sign leaves retries to the queue, which knows what is most urgent.
func (k *kmsKey) sign(ctx context.Context, digest common.Hash) (r, s *big.Int, err error) {
	request := &kms.SignInput{KeyId: &k.id, Message: digest[:], MessageType: types.MessageTypeDigest, SigningAlgorithm: types.SigningAlgorithmSpecEcdsaSha256}
	answer, err := k.client.Sign(ctx, request, func(o *kms.Options) { o.Retryer, o.RetryMaxAttempts = aws.NopRetryer{}, 0 })
	if err != nil && retry.IsErrorThrottles(retry.DefaultThrottles).IsErrorThrottle(err).Bool() {
		return nil, nil, keys.ErrThrottled
	} else if err != nil {
		return nil, nil, err
	}
	var signature struct{ R, S *big.Int }
	_, err = asn1.Unmarshal(answer.Signature, &signature)
	return signature.R, signature.S, err
}
