//go:build !purego

#include "go_asm.h"
#include "textflag.h"
#include "groups_amd64.h"

DATA ·counting32+0(SB)/8, $0x0000000100000000
DATA ·counting32+8(SB)/8, $0x0000000300000002
DATA ·counting32+16(SB)/8, $0x0000000500000004
DATA ·counting32+24(SB)/8, $0x0000000700000006
DATA ·counting32+32(SB)/8, $0x0000000900000008
DATA ·counting32+40(SB)/8, $0x0000000b0000000a
DATA ·counting32+48(SB)/8, $0x0000000d0000000c
DATA ·counting32+56(SB)/8, $0x0000000f0000000e
GLOBL ·counting32(SB), RODATA|NOPTR, $64

DATA ·wideConsts+0(SB)/4, $0x80000000          // 2^31
DATA ·wideConsts+4(SB)/4, $0x5555              // the low halves of 64-bit lanes
DATA ·wideConsts+8(SB)/8, $8
DATA ·wideConsts+16(SB)/8, $0x4330000000000000 // 2^52, as a float
DATA ·wideConsts+24(SB)/8, $0x0010000080000000 // 2^52 + 2^31
GLOBL ·wideConsts(SB), RODATA|NOPTR, $32

#define FIELDS(z) \
	LAYOUT                                          \
	VMOVDQU64    groupLayout_gather(R11)(BX*1), z   \
	VPERMB       (SI), z, z                         \
	VPSLLVD      groupLayout_left(R11)(BX*1), z, z  \
	VPSRAVD.BCST groupLayout_right(R11)(BX*1), z, z \
	ADDQ         groupLayout_size(R11)(BX*1), SI

// WINDOWS leaves in Z0 the sums of the last sixteen fields. On the way it leaves those of one, two, four and eight in
// a1 to a8. The previous group's are in b1 to b8.
#define WINDOWS(a1, a2, a4, a8, b1, b2, b4, b8) \
	FIELDS(a1)              \
	VALIGND $15, b1, a1, Z0 \
	VPADDD  Z0, a1, a2      \
	VALIGND $14, b2, a2, Z0 \
	VPADDD  Z0, a2, a4      \
	VALIGND $12, b4, a4, Z0 \
	VPADDD  Z0, a4, a8      \
	VALIGND $8, b8, a8, Z0  \
	VPADDD  Z0, a8, Z0

// Each of these leaves a group's numbers in Z6. Z7 and Z9 are the line and its move from group to group.
#define DIRECT(a1, a2, a4, a8, b1, b2, b4, b8) \
	FIELDS(Z6) \
	VPADDD Z24, Z6, Z6

#define DIRECT_ON_LINE(a1, a2, a4, a8, b1, b2, b4, b8) \
	FIELDS(Z6)        \
	VPADDD Z9, Z7, Z7 \
	VPADDD Z7, Z6, Z6

#define STEPWISE(a1, a2, a4, a8, b1, b2, b4, b8) \
	WINDOWS(a1, a2, a4, a8, b1, b2, b4, b8) \
	VPADDD Z0, Z6, Z6

#define STEPWISE_ON_LINE(a1, a2, a4, a8, b1, b2, b4, b8) \
	WINDOWS(a1, a2, a4, a8, b1, b2, b4, b8) \
	VPADDD Z9, Z0, Z0                       \
	VPADDD Z0, Z6, Z6

// Each of these stores a group's first or second eight numbers. They have 2^31 added, and are spread over 64-bit lanes
// by Z22 or Z23. The unit in Z10 has 32 bits. Z7 and Z9 are the line and its move from eight to eight.
#define INTEGERS(spread, z, at) \
	VPERMD.Z  Z6, spread, K1, Z1 \
	VPMULUDQ  Z10, Z1, Z1        \
	VPADDQ    Z7, Z1, Z1         \
	VPADDQ    Z9, Z7, Z7         \
	VMOVDQU64 Z1, (at)(DI)

// The high halves of z make each number a float, with 2^52 more added.
#define DECIMALS(spread, z, at) \
	VPERMD      Z6, spread, K1, z \
	VADDPD      Z7, z, Z1         \
	VADDPD      Z9, Z7, Z7        \
	VMULPD      Z13, Z1, Z8       \
	VFMADD213PD Z8, Z12, Z1       \
	VMOVDQU64   Z1, (at)(DI)

#define LOW_INTEGERS(at) INTEGERS(Z22, Z20, at)
#define HIGH_INTEGERS(at) INTEGERS(Z23, Z21, at)
#define LOW_DECIMALS(at) DECIMALS(Z22, Z20, at)
#define HIGH_DECIMALS(at) DECIMALS(Z23, Z21, at)

#define LOW_SINGLES(at) \
	VCVTPS2PD Y6, Z1 \
	VMOVDQU64 Z1, (at)(DI)

#define HIGH_SINGLES(at) \
	VEXTRACTI64X4 $1, Z6, Y0 \
	VCVTPS2PD     Y0, Z1     \
	VMOVDQU64     Z1, (at)(DI)

// These store a group, which is number k of eight, in two halves or as it is.
#define WIDE(low, high, k) \
	low(k*128) \
	high(k*128+64)

#define NARROW(low, high, k) VMOVDQU64 Z6, (k*64)(DI)

#define PAIR(decode, put, low, high, k) \
	PREFETCHT0 (R12)                           \
	PREFETCHT0 (R12)(AX*1)                     \
	LEAQ       (R12)(AX*2), R12                \
	decode(Z16, Z17, Z18, Z19, Z2, Z3, Z4, Z5) \
	put(low, high, k)                              \
	decode(Z2, Z3, Z4, Z5, Z16, Z17, Z18, Z19) \
	put(low, high, (k+1))

// EIGHTS decodes eight groups at a time while at least DX numbers are left, and then falls through for one group.
#define EIGHTS(decode, put, low, high, bytes, eight, one) \
eight:                          \
	CODES                       \
	CMPQ CX, DX                 \
	JL   one                    \
	PAIR(decode, put, low, high, 0) \
	PAIR(decode, put, low, high, 2) \
	PAIR(decode, put, low, high, 4) \
	PAIR(decode, put, low, high, 6) \
	ADDQ $(8*bytes), DI         \
	SUBQ $128, CX               \
	JE   done                   \
	CMPQ SI, R13                \
	JBE  eight                  \
	JMP  done                   \
one:                            \
	PREFETCHT0 (R12)            \
	ADDQ AX, R12                \
	decode(Z16, Z17, Z18, Z19, Z2, Z3, Z4, Z5) \
	VMOVDQA64 Z16, Z2           \
	VMOVDQA64 Z17, Z3           \
	VMOVDQA64 Z18, Z4           \
	VMOVDQA64 Z19, Z5

#define TO_FIELDS(decode, eight, one) \
	EIGHTS(decode, NARROW, none, none, 64, eight, one) \
	NARROW(none, none, 0)                             \
	NEXT(eight, one, $64)

#define TO_WIDE(decode, low, high, eight, one) \
	EIGHTS(decode, WIDE, low, high, 128, eight, one) \
	low(0)                                       \
	CMPQ CX, $8                                  \
	JG   3(PC)                                   \
	SUBQ $16, CX                                 \
	JMP  last                                    \
	high(64)                                     \
	NEXT(eight, one, $128)

TEXT ·groups512(SB), NOSPLIT, $0-80
	MOVQ  groups+0(FP), AX
	MOVQ  dst+8(FP), DI
	MOVQ  n+16(FP), CX
	MOVQ  src+24(FP), R8
	MOVQ  at+32(FP), SI
	MOVQ  limit+40(FP), R13
	BEGIN(·groupLayouts(SB))
	VPXOR X2, X2, X2
	VPXOR X3, X3, X3
	VPXOR X4, X4, X4
	VPXOR X5, X5, X5
	MOVQ  Groups_Ahead(AX), R12
	MOVQ  many+64(FP), DX
	MOVB  Groups_Stepwise(AX), R9
	CMPQ  to+56(FP), $const_toIntegers
	JGE   wide

	VPBROADCASTD Groups_Step(AX), Z9
	VPMULLD      ·counting32(SB), Z9, Z7
	VPADDD.BCST  Groups_Start(AX), Z7, Z7
	VPSLLD       $4, Z9, Z9
	VPSUBD       Z9, Z7, Z7
	VMOVDQA64    Z7, Z6
	STRIDE
	CMPQ         to+56(FP), $const_toSingles
	JE           singles
	TESTB        R9, R9
	JZ           field8
	TO_FIELDS(STEPWISE_ON_LINE, fieldStep8, fieldStep)
	TO_FIELDS(DIRECT_ON_LINE, field8, field)

singles:
	TESTB R9, R9
	JZ    single8
	TO_WIDE(STEPWISE_ON_LINE, LOW_SINGLES, HIGH_SINGLES, singleStep8, singleStep)
	TO_WIDE(DIRECT_ON_LINE, LOW_SINGLES, HIGH_SINGLES, single8, single)

wide:
	VPBROADCASTD ·wideConsts+0(SB), Z24
	VMOVDQA64    Z24, Z6
	VMOVDQU64    ·counting(SB), Z22
	VPADDQ.BCST  ·wideConsts+8(SB), Z22, Z23
	KMOVW        ·wideConsts+4(SB), K1
	MOVQ         p+48(FP), BX
	VPBROADCASTQ Packing_Step(BX), Z9
	VPMULLQ      ·counting(SB), Z9, Z7
	VPADDQ.BCST  Packing_Base(BX), Z7, Z7
	VPSLLQ       $3, Z9, Z9
	VPBROADCASTQ Packing_Unit(BX), Z10
	STRIDE
	CMPQ         to+56(FP), $const_toDecimals
	JE           decimals
	VPSLLQ       $31, Z10, Z0
	VPSUBQ       Z0, Z7, Z7
	TESTB        R9, R9
	JZ           integer8
	TO_WIDE(STEPWISE, LOW_INTEGERS, HIGH_INTEGERS, integerStep8, integerStep)
	TO_WIDE(DIRECT, LOW_INTEGERS, HIGH_INTEGERS, integer8, integer)

decimals:
	MOVBLZX      Packing_Digits(BX), BX
	ANDL         $const_MaxDigits, BX
	SHLL         $4, BX
	LEAQ         ·reciprocals(SB), R14
	VBROADCASTSD (R14)(BX*1), Z12
	VBROADCASTSD 8(R14)(BX*1), Z13
	VPSUBQ.BCST  ·wideConsts+24(SB), Z7, Z7
	VCVTQQ2PD    Z7, Z7
	VCVTQQ2PD    Z9, Z9
	VPBROADCASTQ ·wideConsts+16(SB), Z20
	VMOVDQA64    Z20, Z21
	TESTB        R9, R9
	JZ           decimal8
	TO_WIDE(STEPWISE, LOW_DECIMALS, HIGH_DECIMALS, decimalStep8, decimalStep)
	TO_WIDE(DIRECT, LOW_DECIMALS, HIGH_DECIMALS, decimal8, decimal)

	END(groupLayout_width)
	SUBQ src+24(FP), SI
	MOVQ SI, size+72(FP)
	RET
