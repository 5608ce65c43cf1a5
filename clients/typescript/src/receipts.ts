// Shows an order as a node would show a transaction and its receipt.
import type { Address, Hex, Order } from "./types.ts";

export interface NodeReceipt {
  status: Hex;
  transactionHash: Hex;
  transactionIndex: Hex;
  blockHash: Hex;
  blockNumber: Hex;
  to: Address;
  cumulativeGasUsed: Hex;
  effectiveGasPrice: Hex;
  logsBloom: Hex;
}

export const quantity = (value: bigint | number = 0): Hex => `0x${value.toString(16)}`;

/** Returns the newest attempt of any try, or undefined if the order was never signed. */
export const lastAttempt = ({ attempts, tries }: Order) => attempts.at(-1) ?? tries?.at(-1)?.attempts.at(-1);

/** Returns the block on whose state an order was signed. One that a recovery has found has no attempts, but was mined. */
export const signedAt = (order: Order): bigint | undefined =>
  lastAttempt(order)?.checkedBlock ?? (order.blockNumber === undefined ? undefined : order.blockNumber - 1n);

export const wasSigned = (order: Order): boolean => signedAt(order) !== undefined;

/**
 * viem and ethers take any mined transaction with the same sender and nonce for a replacement, and stop waiting.
 * A no-op or a carrier says nothing of how the order ends, so they are shown a nonce that is never reached.
 */
const unreachedNonce = Number.MAX_SAFE_INTEGER;

export function transactionOf(handle: Hex, from: Address, order: Order) {
  const attempt = lastAttempt(order);
  const ran = order.outcome === "succeeded";
  return {
    hash: handle,
    type: "0x2",
    chainId: quantity(order.chainId),
    from,
    to: order.to,
    input: order.data ?? "0x",
    value: quantity(order.value),
    nonce: quantity(unreachedNonce),
    gas: quantity(attempt?.gasLimit),
    maxFeePerGas: quantity(attempt?.maxFeePerGas),
    maxPriorityFeePerGas: quantity(attempt?.maxPriorityFeePerGas),
    accessList: [],
    blockHash: ran ? order.blockHash : null,
    blockNumber: ran ? quantity(order.blockNumber) : null,
    transactionIndex: null,
    r: "0x0",
    s: "0x0",
    v: "0x0",
  };
}

/**
 * Returns a member's part of its carrier's receipt. It has the handle for its hash, since whoever read it again by the
 * carrier's would get the whole. Its logs are those on which Kestrel's endpoints agree.
 */
export function memberReceipt(handle: Hex, { to, gasUsed, feePaid = 0n, logs = [] }: Order, carrier: NodeReceipt) {
  const { transactionHash, transactionIndex, blockHash, blockNumber, cumulativeGasUsed, logsBloom } = carrier;
  const place = { transactionHash, transactionIndex, blockHash, blockNumber };
  const price = BigInt(carrier.effectiveGasPrice);
  return {
    ...place,
    status: "0x1",
    transactionHash: handle,
    type: "0x2",
    from: carrier.to,
    to,
    contractAddress: null,
    // Scripts multiply this by the price, so it includes the member's share of the carrier's own gas.
    gasUsed: quantity(price ? (feePaid + price - 1n) / price : gasUsed),
    cumulativeGasUsed,
    effectiveGasPrice: quantity(price),
    logs: logs.map((log) => ({ ...log, ...place, logIndex: quantity(log.logIndex), removed: false })),
    logsBloom,
  };
}

/** An order can fail with no transaction, or by one that succeeded, so neither its receipt nor its hash is the chain's. */
export function failedReceipt(handle: Hex, from: Address, order: Order, block: { hash: Hex; number: Hex }) {
  const gasUsed = [order, ...(order.tries ?? [])].reduce((sum, one) => sum + (one.gasUsed ?? 0n), 0n);
  return {
    status: "0x0",
    transactionHash: handle,
    transactionIndex: "0x0",
    type: "0x2",
    from,
    to: order.to,
    contractAddress: null,
    blockHash: block.hash,
    blockNumber: block.number,
    gasUsed: quantity(gasUsed),
    cumulativeGasUsed: quantity(gasUsed),
    effectiveGasPrice: quantity(gasUsed && (order.feePaid ?? 0n) / gasUsed),
    logs: [],
    logsBloom: `0x${"00".repeat(256)}`,
  };
}
