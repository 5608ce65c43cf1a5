// Shows an order as a node would show a transaction and its receipt.
import type { Address, Hex, Order } from "./types.ts";

export interface NodeReceipt {
  blockHash: Hex;
  to: Address;
  logs: { logIndex: Hex }[];
}

export const quantity = (value: bigint | number = 0): Hex => `0x${value.toString(16)}`;

/**
 * viem and ethers take any mined transaction with the same sender and nonce for a replacement, and stop waiting.
 * A no-op or a carrier says nothing of how the order ends, so they are shown a nonce that is never reached.
 */
const unreachedNonce = Number.MAX_SAFE_INTEGER;

export function transactionOf(handle: Hex, from: Address, order: Order) {
  const attempt = order.attempts.at(-1);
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

/** Returns a member's part of its carrier's receipt. */
export function memberReceipt({ to, gasUsed, logs }: Order, receipt: NodeReceipt) {
  const own = new Set(logs?.map((log) => log.logIndex));
  const ownLogs = receipt.logs.filter((log) => own.has(Number(log.logIndex)));
  return { ...receipt, from: receipt.to, to, gasUsed: quantity(gasUsed), logs: ownLogs };
}

/** An order can fail with no transaction, or by one that succeeded, so its receipt is never the chain's. */
export function failedReceipt(handle: Hex, from: Address, order: Order, block: { hash: Hex; number: Hex } | null) {
  return (
    block && {
      status: "0x0",
      transactionHash: order.txHash ?? handle,
      transactionIndex: "0x0",
      type: "0x2",
      from,
      to: order.to,
      contractAddress: null,
      blockHash: block.hash,
      blockNumber: block.number,
      gasUsed: quantity(order.gasUsed),
      cumulativeGasUsed: quantity(order.gasUsed),
      effectiveGasPrice: quantity(order.feePaid && order.gasUsed ? order.feePaid / order.gasUsed : 0),
      logs: [],
      logsBloom: `0x${"00".repeat(256)}`,
    }
  );
}
