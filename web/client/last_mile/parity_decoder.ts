import { recoverSymbols } from "./erasure_code";
import type { Parity } from "./packet_format";

const MAX_SYMBOL_COUNT = 512;
const MAX_BLOCK_COUNT = 8;

function evictOldestEntry(entries: Map<unknown, unknown>, maxSize: number): void {
  if (entries.size > maxSize) {
    entries.delete(entries.keys().next().value);
  }
}

/** Keeps the recent symbols and parity. Each method returns the symbols that it recovers. */
export class ParityDecoder {
  private readonly symbols = new Map<number, Uint8Array>();
  private readonly blocks = new Map<string, [Parity, ...Parity[]]>();

  addSymbol(id: number, bytes: Uint8Array): Uint8Array[] {
    this.storeSymbol(id, bytes);
    return this.decodeBlocks();
  }

  addParity(parity: Parity): Uint8Array[] {
    const key = [parity.firstSymbolId, parity.bytes.length, ...parity.positions].join();
    const others = this.blocks.get(key)?.filter(({ index }) => index !== parity.index) ?? [];
    this.blocks.set(key, [parity, ...others]);
    evictOldestEntry(this.blocks, MAX_BLOCK_COUNT);
    return this.decodeBlocks();
  }

  private storeSymbol(id: number, bytes: Uint8Array): void {
    this.symbols.set(id >>> 0, bytes);
    evictOldestEntry(this.symbols, MAX_SYMBOL_COUNT);
  }

  private decodeBlocks(): Uint8Array[] {
    return [...this.blocks].flatMap(([key, block]) => {
      const { firstSymbolId, positions } = block[0];
      const findSymbol = (position: number) => this.symbols.get((firstSymbolId + position) >>> 0);
      const missingPositions = positions.filter((position) => !findSymbol(position));
      if (missingPositions.length > block.length) {
        return [];
      }
      this.blocks.delete(key);
      const parity = block.slice(0, missingPositions.length);
      const recovered = recoverSymbols(parity, missingPositions, findSymbol);
      for (const [row, bytes] of recovered.entries()) {
        this.storeSymbol(firstSymbolId + (missingPositions[row] ?? 0), bytes);
      }
      return recovered;
    });
  }
}
