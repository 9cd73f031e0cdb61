/** The Cauchy Reed-Solomon code of a media session, in GF(256). */
import type { Parity } from "./packet_format";

const FIELD_POLYNOMIAL = 0x11d;
const FIRST_PARITY_ROW = 128;

const powers = [1];
for (let value = 2; value !== 1; value = (value << 1) ^ (value & 0x80 ? FIELD_POLYNOMIAL : 0)) {
  powers.push(value);
}
const logarithms = Array.from({ length: 256 }, (_, value) => powers.indexOf(value));

function multiplyElements(left: number, right: number): number {
  const exponent = (logarithms[left] ?? 0) + (logarithms[right] ?? 0);
  return left && right ? (powers[exponent % powers.length] ?? 0) : 0;
}

function invertElement(value: number): number {
  return powers[(powers.length - (logarithms[value] ?? 0)) % powers.length] ?? 0;
}

const productTables = logarithms.map((_, factor) =>
  Uint8Array.from(logarithms, (_, value) => multiplyElements(factor, value)),
);

function addProduct(sum: Uint8Array, source: Uint8Array, factor: number): void {
  const products = productTables[factor] ?? new Uint8Array();
  for (let offset = 0; offset < source.length; offset += 1) {
    sum[offset] = (sum[offset] ?? 0) ^ (products[source[offset] ?? 0] ?? 0);
  }
}

function getCoefficient(parityIndex: number, position: number): number {
  return invertElement((FIRST_PARITY_ROW + parityIndex) ^ position);
}

/**
 * Returns the symbols at `missingPositions`, given as many parity packets of their block.
 * `findSymbol` returns the others.
 */
export function recoverSymbols(
  parity: Parity[],
  missingPositions: number[],
  findSymbol: (position: number) => Uint8Array | undefined,
): Uint8Array[] {
  const count = missingPositions.length;
  // A row is the coefficients of the missing symbols, followed by their weighted sum.
  const rows = parity.map(({ index, positions, bytes }) => {
    const row = new Uint8Array(count + bytes.length);
    row.set(missingPositions.map((position) => getCoefficient(index, position)));
    row.set(bytes, count);
    for (const position of positions) {
      const symbol = findSymbol(position);
      if (symbol) {
        addProduct(row.subarray(count), symbol, getCoefficient(index, position));
      }
    }
    return row;
  });
  // Every square submatrix of a Cauchy matrix is regular, so no pivot is zero.
  for (const [column, pivotRow] of rows.entries()) {
    const scaledRow = new Uint8Array(pivotRow.length);
    addProduct(scaledRow, pivotRow, invertElement(pivotRow[column] ?? 0));
    for (const row of rows) {
      addProduct(row, scaledRow, row[column] ?? 0);
    }
    pivotRow.set(scaledRow);
  }
  return rows.map((row) => row.subarray(count));
}
