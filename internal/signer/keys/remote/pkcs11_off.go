//go:build !cgo

package remote

import (
	"errors"
	"net/url"
)

const pkcs11Calls = 0

func (*Stores) openPKCS11(*url.URL) (device, string, error) {
	return nil, "", errors.New("this program was built without a C compiler, so it cannot load a PKCS#11 module: build it with one, and CGO_ENABLED=1")
}
