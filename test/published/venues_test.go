package published_test

import (
	"math/big"
	"math/rand/v2"
	"slices"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/kestrel-perps/kestrel/client"
)

// venue is a deployed protocol, with an order for each of its traders. Its tokens and price feeds are Aave's mocks.
type venue struct {
	orders map[common.Address]client.Request
	// book has further orders, which rest through the crash.
	book map[common.Address]client.Request
	// An order's sender pays with a token, which spender takes.
	token   contract
	spender common.Address
	// crash sends the transactions that make every trigger true.
	crash func()
	// A trade logs event, with its trader at traderTopic.
	event       common.Hash
	traderTopic int
}

var (
	zero = new(big.Int)
	// plenty is more of a token than a run spends.
	plenty = units(1, 30)
)

func (n *node) newToken(spender common.Address) contract {
	token := n.deploy(aavePackage, "MintableERC20", "Token", "T", uint8(18))
	token.mint(n.admin.address)
	token.do("approve", spender, abi.MaxUint256)
	return token
}

func (c contract) mint(to common.Address) { c.send(c.node.admin, "mint", to, plenty) }

// deployAave has each trader borrow cash against a coin, which then falls until the loans can be liquidated. Those of -book stay sound.
func deployAave(n *node) venue {
	if *bookSize > 0 { // Anvil hashes its whole state for each block, so a book is opened in few.
		n.setBlockGas(setupBlockGas)
		defer n.setBlockGas(*blockGas)
	}
	l := lend(n, slices.Concat(riskyDebts(), drawDebts(*bookSize, 9100, 14_600)))
	l.crash, l.book = l.prepareFall(0, fallenPrice).send, map[common.Address]client.Request{}
	for _, trader := range l.loans[*orders:] {
		l.book[trader] = l.orders[trader]
		delete(l.orders, trader)
	}
	return l.venue
}

// riskyDebts can all be liquidated at fallenPrice.
func riskyDebts() []int64 { return drawDebts(*orders, 14_800, 15_400) }

// drawDebts returns dollars, from least up to most.
func drawDebts(count int, least, most int64) (debts []int64) {
	random := rand.New(rand.NewPCG(*seed, 0))
	for range count {
		debts = append(debts, least+random.Int64N(most-least))
	}
	return debts
}

const (
	calmPrice, fallenPrice = 2000, 1780
	setupBlockGas          = 500_000_000
	// A loan can be liquidated once its debt is over this many ten-thousandths of its coins' worth.
	coinsPerLoan, liquidationThreshold = 10, 8250
)

// fall is a coin's new price, and the traders whose loans it crosses.
type fall struct {
	send    func()
	crosses map[common.Address]bool
}

// lender is Aave.
type lender struct {
	venue
	// priceAtMost is a condition on the first coin.
	priceAtMost func(dollars int64) client.Condition
	prepareFall func(coin int, dollars int64) fall
	// loans has the borrowers, in the order of their debts. borrowers opens more, against the last coin.
	loans     []common.Address
	borrowers *borrowers
}

// lend lists one coin for each list of debts, and opens those loans against it.
func lend(n *node, debts ...[]int64) lender {
	deploy := func(name string, args ...any) contract { return n.deploy(aavePackage, name, args...) }
	feed := func(dollars int64) common.Address { return deploy("MockAggregator", units(dollars, 8)).address }

	registry := deploy("PoolAddressesProvider", "market", n.admin.address)
	registry.do("setACLAdmin", n.admin.address)
	roles := deploy("ACLManager", registry.address)
	roles.do("addPoolAdmin", n.admin.address)
	registry.do("setACLManager", roles.address)
	pool, configurator := deploy("Pool", registry.address), deploy("PoolConfigurator")
	registry.do("setPoolImpl", pool.address)
	registry.do("setPoolConfiguratorImpl", configurator.address)
	pool.address, configurator.address = registry.readAddress("getPool"), registry.readAddress("getPoolConfigurator")

	var assets, feeds []common.Address
	for range debts {
		assets, feeds = append(assets, n.newToken(pool.address).address), append(feeds, feed(calmPrice))
	}
	cash := n.newToken(pool.address)
	assets, feeds = append(assets, cash.address), append(feeds, feed(1))
	oracle := deploy("AaveOracle", registry.address, assets, feeds, common.Address{}, common.Address{}, units(1, 8))
	registry.do("setPriceOracle", oracle.address)
	registry.do("setPoolDataProvider", deploy("AaveProtocolDataProvider", registry.address).address)
	n.listReserves(configurator, registry.address, pool.address, assets)
	pool.do("supply", cash.address, units(1, 27), n.admin.address, uint16(0))

	traders := make([][]common.Address, len(debts))
	l := lender{
		venue: venue{
			orders: map[common.Address]client.Request{}, token: cash, spender: pool.address, event: pool.abi.Events["LiquidationCall"].ID, traderTopic: 3,
		},
		priceAtMost: func(dollars int64) client.Condition {
			return client.Condition{To: oracle.address, Data: oracle.data("getAssetPrice", assets[0]), Op: client.Lte, Value: client.Int(dollars * 1e8)}
		},
		prepareFall: func(coin int, dollars int64) fall {
			fallen, crosses := []common.Address{feed(dollars)}, map[common.Address]bool{}
			for i, debt := range debts[coin] {
				if debt*10_000 >= coinsPerLoan*dollars*liquidationThreshold { // Interest takes an equal debt over.
					crosses[traders[coin][i]] = true
				}
			}
			return fall{func() { oracle.send(n.admin, "setAssetSources", assets[coin:coin+1], fallen) }, crosses}
		},
	}
	for coin := range debts {
		word := func(a common.Address) common.Hash { return common.BytesToHash(a[:]) }
		l.borrowers = &borrowers{node: n, address: n.deployOwn("borrowers", word(pool.address), word(assets[coin]), word(cash.address), common.BigToHash(units(coinsPerLoan, 18)))}
		traders[coin] = l.openLoans(pool, l.borrowers, assets[coin], debts[coin])
	}
	n.lowerBaseFee(100) // The floor has whole blocks, so the fee must be too low to be rationed.
	l.loans = slices.Concat(traders...)
	return l
}

// openLoans also adds an order for each, which rests on its health.
func (l lender) openLoans(pool contract, by *borrowers, coin common.Address, debts []int64) []common.Address {
	const healthWord = 5
	traders := by.open(debts)
	pool.node.settle()
	for _, trader := range traders {
		l.orders[trader] = client.Request{
			To: pool.address, Data: pool.data("liquidationCall", coin, l.token.address, trader, abi.MaxUint256, false),
			Trigger: &client.Condition{To: pool.address, Data: pool.data("getUserAccountData", trader), Word: healthWord, Op: client.Lt, Value: client.Int(1e18), Enforced: *enforced},
		}
	}
	return traders
}

//go:generate node ../../internal/contracts/compile.cjs --in testdata Borrowers.creation=borrowers.hex

// borrowers is testdata/Borrowers.sol, for one coin.
type borrowers struct {
	node    *node
	address common.Address
	opened  uint64
}

// open leaves in the pool the calls that open loans of so many dollars, and returns their borrowers.
func (b *borrowers) open(debts []int64) (traders []common.Address) {
	const perCall, gasEach = 16, 430_000
	for part := range slices.Chunk(debts, perCall) {
		words := []common.Hash{{31: common.HashLength}, {31: byte(len(part))}}
		for _, debt := range part {
			b.opened++
			words, traders = append(words, common.BigToHash(units(debt, 18))), append(traders, crypto.CreateAddress(b.address, b.opened))
		}
		data := withWords(crypto.Keccak256([]byte("open(uint256[])"))[:4], words)
		b.node.send(b.node.admin, types.DynamicFeeTx{To: &b.address, Data: data, Gas: smallGas + gasEach*uint64(len(part))})
	}
	return traders
}

func (n *node) listReserves(configurator contract, registry, pool common.Address, assets []common.Address) {
	deploy := func(name string, args ...any) common.Address { return n.deploy(aavePackage, name, args...).address }
	curve := []any{registry}
	for _, percent := range []int64{80, 0, 4, 60, 1, 1, 1, 1, 20} {
		curve = append(curve, units(percent, 25))
	}
	type reserve struct {
		ATokenImpl, StableDebtTokenImpl, VariableDebtTokenImpl, InterestRateStrategyAddress, UnderlyingAsset, Treasury, IncentivesController common.Address

		ATokenName, ATokenSymbol, VariableDebtTokenName, VariableDebtTokenSymbol, StableDebtTokenName, StableDebtTokenSymbol string

		UnderlyingAssetDecimals uint8
		Params                  []byte
	}
	listed := reserve{
		ATokenImpl: deploy("AToken", pool), StableDebtTokenImpl: deploy("StableDebtToken", pool), VariableDebtTokenImpl: deploy("VariableDebtToken", pool),
		InterestRateStrategyAddress: deploy("DefaultReserveInterestRateStrategy", curve...), Treasury: newAccount().address, UnderlyingAssetDecimals: 18,
	}
	for _, listed.UnderlyingAsset = range assets {
		configurator.do("initReserves", []reserve{listed})
		configurator.do("configureReserveAsCollateral", listed.UnderlyingAsset, big.NewInt(8000), big.NewInt(liquidationThreshold), big.NewInt(10_500))
		configurator.do("setReserveBorrowing", listed.UnderlyingAsset, true)
		configurator.do("setReserveFactor", listed.UnderlyingAsset, big.NewInt(1000))
	}
}

// deployUniswap has each trader buy one of 20 coins once its price has fallen. Coins are popular by Zipf's law.
func deployUniswap(n *node) venue {
	const pools = 20
	fee, unused := big.NewInt(3000), newAccount().address
	factory := n.deploy(uniswapCore, "UniswapV3Factory")
	router := n.deploy(uniswapPeriphery, "SwapRouter", factory.address, unused)
	positions := n.deploy(uniswapPeriphery, "NonfungiblePositionManager", factory.address, unused, unused)
	oracle, cash := n.deploy(aavePackage, "PriceOracle"), n.newToken(positions.address)
	var coins []common.Address
	for range pools {
		coins = append(coins, n.newToken(positions.address).address)
		pair := []common.Address{coins[len(coins)-1], cash.address}
		slices.SortFunc(pair, common.Address.Cmp)
		positions.do("createAndInitializePoolIfNecessary", pair[0], pair[1], fee, new(big.Int).Lsh(common.Big1, 96))
		positions.do("mint", struct {
			Token0, Token1, Recipient                                                                   common.Address
			Fee, TickLower, TickUpper, Amount0Desired, Amount1Desired, Amount0Min, Amount1Min, Deadline *big.Int
		}{pair[0], pair[1], n.admin.address, fee, big.NewInt(-60_000), big.NewInt(60_000), units(1, 27), units(1, 27), zero, zero, abi.MaxUint256})
	}
	setPrices := func(price int64) {
		for _, coin := range coins {
			oracle.send(n.admin, "setAssetPrice", coin, big.NewInt(price))
		}
	}
	setPrices(100)
	n.settle()

	v := venue{
		orders: map[common.Address]client.Request{}, token: cash, spender: router.address, crash: func() { setPrices(90) },
		event: n.artifact(uniswapCore, "UniswapV3Pool").ABI.Events["Swap"].ID, traderTopic: 2,
	}
	random := rand.New(rand.NewPCG(*seed, 0))
	popular := rand.NewZipf(random, 1.01, 1, pools-1)
	for range *orders {
		trader, coin := newAccount().address, coins[popular.Uint64()]
		contract{n, cash.abi, coin}.mint(trader)
		v.orders[trader] = client.Request{
			To: router.address, Data: router.data("exactInputSingle", struct {
				TokenIn, TokenOut, Recipient                                 common.Address
				Fee, Deadline, AmountIn, AmountOutMinimum, SqrtPriceLimitX96 *big.Int
			}{cash.address, coin, trader, fee, units(4, 9), units(1+random.Int64N(1000), 18), common.Big1, zero}),
			Trigger: &client.Condition{To: oracle.address, Data: oracle.data("getAssetPrice", coin), Op: client.Lte, Value: client.Int(90 + random.Int64N(10))},
		}
	}
	n.settle()
	return v
}
