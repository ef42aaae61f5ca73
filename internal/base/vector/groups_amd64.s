//go:build !purego

#include "go_asm.h"
#include "textflag.h"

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

// Both decoders keep the place of the next eight codes in R8 and those at hand in R14, a code's size in R10, the least
// code's layout in R11, the next group's bytes in SI and the last place for them in R13. R15 is the complement of a mask
// that takes a code from R14 as an offset among the layouts.
#define BEGIN \
	MOVBLZX Groups_CodeBits(AX), R10   \
	MOVBLZX Groups_Least(AX), R11      \
	ANDL    $(const_widthCodes-1), R11 \
	SHLL    $8, R11                    \
	LEAQ    ·groupLayouts(SB), BX      \
	ADDQ    BX, R11                    \
	MOVQ    $-256, R15                 \
	SHLXQ   R10, R15, R15              \
	ORQ     $255, R15                  \
	ADDQ    R8, SI                     \
	ADDQ    R8, R13

#define CODES \
	MOVQ (R8), R14 \
	SHLQ $8, R14   \
	ADDQ R10, R8   \
	MOVL $8, R9

// LAYOUT sets BX to the offset of the next group's layout.
#define LAYOUT \
	ANDNQ R14, R15, BX \
	SHRXQ R10, R14, R14

// NEXT goes on to the next group, if there is one within the limit.
#define NEXT(eight, loop, bytes) \
	ADDQ bytes, DI \
	SUBQ $16, CX   \
	JLE  last      \
	CMPQ SI, R13   \
	JA   done      \
	DECL R9        \
	JNZ  loop      \
	JMP  eight

// END gives back the whole bytes that the last group lacks.
#define END \
last:                                      \
	IMULQ groupLayout_width(R11)(BX*1), CX \
	ADDQ  $7, CX                           \
	SARQ  $3, CX                           \
	ADDQ  CX, SI                           \
done:                                      \
	VZEROUPPER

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
// by Z22 or Z23. Z7 and Z9 are the line and its move from eight to eight.
#define INTEGERS(spread, z, at) \
	VPERMD.Z  Z6, spread, K1, Z1 \
	VPMULLQ   Z10, Z1, Z1        \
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

// STRIDE spreads the bytes to prefetch over a leaf's sixteen groups, or takes a cache line for each group.
#define STRIDE \
	MOVQ    (Groups_Ahead+8)(AX), AX \
	TESTQ   AX, AX                   \
	CMOVQEQ SI, R12                  \
	ADDQ    $15, AX                  \
	SHRQ    $4, AX                   \
	MOVL    $64, R14                 \
	CMPQ    AX, R14                  \
	CMOVQGT R14, AX

TEXT ·groups512(SB), NOSPLIT, $0-80
	MOVQ  groups+0(FP), AX
	MOVQ  dst+8(FP), DI
	MOVQ  n+16(FP), CX
	MOVQ  src+24(FP), R8
	MOVQ  at+32(FP), SI
	MOVQ  limit+40(FP), R13
	BEGIN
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

	END
	SUBQ src+24(FP), SI
	MOVQ SI, size+72(FP)
	RET

// FIELDS256 loads the eight fields at from into Y0.
#define FIELDS256(from) \
	VMOVDQU     (from), X0               \
	VINSERTI128 $1, (from)(AX*1), Y0, Y0 \
	VPSHUFB     Y2, Y0, Y0               \
	VPSLLVD     Y3, Y0, Y0               \
	VPSRAVD     Y4, Y0, Y0

// LAYOUT256 begins a loop, and leaves the bytes of the group's two halves in DX and R12.
#define LAYOUT256(eight, loop) \
eight:                                                 \
	CODES                                              \
loop:                                                  \
	LAYOUT                                             \
	VMOVDQU      groupLayout_halfGather(R11)(BX*1), Y2 \
	VMOVDQU      groupLayout_left(R11)(BX*1), Y3       \
	VPBROADCASTD groupLayout_right(R11)(BX*1), Y4      \
	MOVQ         groupLayout_half(R11)(BX*1), AX       \
	MOVQ         groupLayout_width(R11)(BX*1), R12     \
	MOVQ         SI, DX                                \
	ADDQ         SI, R12                               \
	ADDQ         groupLayout_size(R11)(BX*1), SI

#define DIRECT256(from, to) \
	FIELDS256(from)    \
	VPADDD  Y7, Y0, Y0 \
	VPADDD  Y9, Y7, Y7 \
	VMOVDQU Y0, to(DI)

// STEPWISE256 moves the line in Y7 by the sum of the fields too. Y8 is all sevens.
#define STEPWISE256(from, to) \
	FIELDS256(from)              \
	VPSLLDQ    $4, Y0, Y1        \
	VPADDD     Y1, Y0, Y0        \
	VPSLLDQ    $8, Y0, Y1        \
	VPADDD     Y1, Y0, Y0        \
	VPSHUFD    $0xff, Y0, Y1     \
	VPERM2I128 $0x08, Y1, Y1, Y1 \
	VPADDD     Y1, Y0, Y0        \
	VPERMD     Y0, Y8, Y1        \
	VPADDD     Y7, Y0, Y0        \
	VPADDD     Y9, Y1, Y1        \
	VPADDD     Y1, Y7, Y7        \
	VMOVDQU    Y0, to(DI)

TEXT ·groups256(SB), NOSPLIT, $0-56
	MOVQ         groups+0(FP), AX
	MOVQ         dst+8(FP), DI
	MOVQ         n+16(FP), CX
	MOVQ         src+24(FP), R8
	MOVQ         at+32(FP), SI
	MOVQ         limit+40(FP), R13
	BEGIN
	VPBROADCASTD Groups_Step(AX), Y9
	VPBROADCASTD Groups_Start(AX), Y7
	VPMULLD      ·counting32(SB), Y9, Y0
	VPADDD       Y0, Y7, Y7
	VPSLLD       $3, Y9, Y9
	VPBROADCASTD ·counting32+28(SB), Y8
	CMPB         Groups_Stepwise(AX), $0
	JE           direct8

	LAYOUT256(stepwise8, stepwise)
	STEPWISE256(DX, 0)
	STEPWISE256(R12, 32)
	NEXT(stepwise8, stepwise, $64)

	LAYOUT256(direct8, direct)
	DIRECT256(DX, 0)
	DIRECT256(R12, 32)
	NEXT(direct8, direct, $64)

	END
	SUBQ src+24(FP), SI
	MOVQ SI, size+48(FP)
	RET

// A signed field times the unit is the field times its signed low half, plus the low half of its product with the rest.
#define NUMBERS256(y) \
	VPMULUDQ Y11, y, Y1  \
	VPMULDQ  Y10, y, y   \
	VPSLLQ   $32, Y1, Y1 \
	VPADDQ   Y7, y, y    \
	VPADDQ   Y1, y, y    \
	VPADDQ   Y9, Y7, Y7

#define DIVIDE256(y) \
	VPADDQ      Y14, y, y  \
	VSUBPD      Y14, y, y  \
	VMULPD      Y13, y, Y1 \
	VFMADD213PD Y1, Y12, y

TEXT ·widen256(SB), NOSPLIT, $0-40
	MOVQ         dst+0(FP), DI
	MOVQ         n+8(FP), CX
	MOVQ         fields+16(FP), SI
	MOVQ         p+24(FP), AX
	MOVQ         r+32(FP), BX
	VBROADCASTSD (BX), Y12
	VBROADCASTSD 8(BX), Y13
	VBROADCASTSD ·consts+24(SB), Y14
	VPBROADCASTQ Packing_Unit(AX), Y10
	MOVQ         Packing_Unit(AX), BX
	MOVLQSX      BX, DX
	SUBQ         DX, BX
	SHRQ         $32, BX
	VMOVQ        BX, X11
	VPBROADCASTQ X11, Y11
	VPBROADCASTQ Packing_Step(AX), Y9
	VPBROADCASTQ Packing_Base(AX), Y7
	VPXOR        X0, X0, X0
	VPBLENDD     $0xcc, Y9, Y0, Y1
	VPADDQ       Y1, Y7, Y7
	VPADDQ       Y9, Y9, Y9
	VPBLENDD     $0xf0, Y9, Y0, Y1
	VPADDQ       Y1, Y7, Y7
	VPADDQ       Y9, Y9, Y9
	MOVBLZX      Packing_Decimal(AX), AX

eight:
	VPMOVSXDQ (SI), Y0
	VPMOVSXDQ 16(SI), Y2
	NUMBERS256(Y0)
	NUMBERS256(Y2)
	TESTL     AX, AX
	JZ        ready
	DIVIDE256(Y0)
	DIVIDE256(Y2)

ready:
	VMOVDQU Y0, (DI)
	VMOVDQU Y2, 32(DI)
	ADDQ    $32, SI
	ADDQ    $64, DI
	SUBQ    $8, CX
	JG      eight
	VZEROUPPER
	RET

TEXT ·widenSinglesAsm(SB), NOSPLIT, $0-24
	MOVQ dst+0(FP), DI
	MOVQ n+8(FP), CX
	MOVQ singles+16(FP), SI

eight:
	VCVTPS2PD (SI), Y0
	VCVTPS2PD 16(SI), Y1
	VMOVUPD   Y0, (DI)
	VMOVUPD   Y1, 32(DI)
	ADDQ      $32, SI
	ADDQ      $64, DI
	SUBQ      $8, CX
	JG        eight
	VZEROUPPER
	RET

TEXT ·roundToSinglesAsm(SB), NOSPLIT, $0-16
	MOVQ v+0(FP), DI
	MOVQ n+8(FP), CX

four:
	VCVTPD2PSY (DI), X0
	VCVTPS2PD  X0, Y0
	VMOVUPD    Y0, (DI)
	ADDQ       $32, DI
	SUBQ       $4, CX
	JG         four
	VZEROUPPER
	RET
