// The numbers, texts and points of the compact format, which docs/reference/compact-format.md describes.
import type { Points } from "./series";

const SCALES = [1n, 1000n, 1_000_000n, 1_000_000_000n];
const SHORT_COLUMN = 5;
const BLOCK = 256;
const [BITS, SINGLE, NARROW, KIND, DIGITS, ODD] = [0x00, 0x10, 0x30, 0x30, 0x0f, 0x40];
const STEPWISE = 0x80;

const utf8 = new TextDecoder("utf-8", { ignoreBOM: true });

// One block's integers, which can also be read as the bits of values.
const integers = new BigInt64Array(BLOCK);
const [asDoubles, asSingles] = [new Float64Array(integers.buffer), new Float32Array(integers.buffer)];

/** Reading past the end throws a RangeError. */
export class Reader {
  at = 0;
  private readonly view: DataView;

  constructor(readonly bytes: Uint8Array) {
    this.view = new DataView(bytes.buffer, bytes.byteOffset, bytes.length);
  }

  byte(): number {
    return this.view.getUint8(this.at++);
  }

  take(length: number): Uint8Array {
    this.at += length;
    if (this.at > this.bytes.length) throw new RangeError("The answer is cut short");
    return this.bytes.subarray(this.at - length, this.at);
  }

  varint(): bigint {
    let value = 0n;
    for (let shift = 0n, byte = 0x80; byte >= 0x80; shift += 7n) {
      byte = this.byte();
      value |= BigInt(byte & 0x7f) << shift;
    }
    return value;
  }

  count(): number {
    return Number(this.varint());
  }

  number(): bigint {
    const coded = this.varint();
    return BigInt.asIntN(64, ((coded >> 3n) ^ -((coded >> 2n) & 1n)) * SCALES[Number(coded & 3n)]!);
  }

  text(): string {
    return utf8.decode(this.take(this.count()));
  }

  points(origin: bigint): Points {
    const count = this.count();
    const inParts = count > 0 && this.bytes[this.at - 1] === 0;
    const [t, v] = [new BigInt64Array(count), new Float64Array(count)];
    for (let at = 0, n = 0; at < count; at += n) {
      n = inParts ? this.count() : count;
      if (n === 0 || n > count - at) throw new RangeError("The parts of a line do not add up");
      this.blocks(t.subarray(at, at + n), v.subarray(at, at + n), origin);
    }
    return { t, v };
  }

  private blocks(t: BigInt64Array, v: Float64Array, origin: bigint): void {
    for (let at = 0; at < t.length; at += BLOCK) {
      const n = Math.min(BLOCK, t.length - at);
      this.column(n, at > 0 ? t[at - 1]! : origin);
      t.set(integers.subarray(0, n), at);
      this.values(v.subarray(at, at + n));
    }
  }

  /** Reads n integers into the shared block, which wraps them to 64 bits. */
  private column(n: number, from: bigint): void {
    integers[0] = from + this.number();
    if (n <= SHORT_COLUMN) {
      for (let i = 1; i < n; i++) integers[i] = integers[i - 1]! + this.number();
      return;
    }
    const head = this.byte();
    const width = head & ~STEPWISE;
    const low = this.number();
    const unit = width > 0 ? this.number() : 0n;
    const fields = this.take(Math.ceil(((n - 1) * width) / 8));
    // A field is put together in the two halves of its place, since arithmetic on numbers is much the faster.
    const halves = new Uint32Array(integers.buffer);
    for (let i = 1, bit = 0; i < n; i++, bit += width) {
      halves[2 * i] = bitsAt(fields, bit, Math.min(width, 32));
      halves[2 * i + 1] = width > 32 ? bitsAt(fields, bit + 32, width - 32) : 0;
      integers[i] = BigInt.asIntN(64, integers[head & STEPWISE ? i - 1 : 0]! + low + unit * integers[i]!);
    }
  }

  private values(into: Float64Array): void {
    const mode = this.byte();
    const bitmap = this.take(mode & ODD ? Math.ceil(into.length / 8) : 0);
    const isOdd = (i: number) => bitmap.length > 0 && bitsAt(bitmap, i, 1) === 1;
    const odd = bitmap.length > 0 ? into.filter((_, i) => isOdd(i)).length : 0;
    const [kind, power] = [mode & KIND, Number(`1e${mode & DIGITS}`)];
    this.column(into.length - odd, 0n);
    for (let i = 0, k = 0; i < into.length; i++) {
      if (isOdd(i)) continue;
      const value = kind === BITS ? asDoubles[k]! : kind === SINGLE ? asSingles[2 * k]! : Number(integers[k]) / power;
      into[i] = kind === NARROW ? Math.fround(value) : value;
      k++;
    }
    if (odd > 0) this.column(odd, 0n);
    for (let i = 0, k = 0; k < odd; i++) if (isOdd(i)) into[i] = asDoubles[k++]!;
  }
}

/** Up to 32 bits, lowest first. */
function bitsAt(bytes: Uint8Array, from: number, width: number): number {
  let bits = 0;
  for (let got = -(from & 7), at = from >> 3; got < width && width > 0; got += 8, at++) {
    bits |= got < 0 ? bytes[at]! >> -got : bytes[at]! << got;
  }
  return width < 32 ? bits & ((1 << width) - 1) : bits >>> 0;
}

export const zigzag = (value: bigint) => (value << 1n) ^ (value >> 63n);

export class Writer {
  readonly bytes: number[] = [];

  varint(value: bigint): void {
    let rest = value;
    for (; rest >= 0x80n; rest >>= 7n) this.bytes.push(Number(rest & 0x7fn) | 0x80);
    this.bytes.push(Number(rest));
  }

  number(value: bigint): void {
    const wrapped = BigInt.asIntN(64, value);
    const scale = SCALES.findLastIndex((scale) => wrapped % scale === 0n);
    this.varint((zigzag(wrapped / SCALES[scale]!) << 2n) | BigInt(scale));
  }
}
