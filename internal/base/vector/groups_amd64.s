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

// Both decoders keep the codes in R8, the next code's bit in R9, a code's size in R10, the least code in R11, the
// layouts in R12, the next group's bytes in SI and the last place for them in R13.
#define BEGIN \
	MOVBLZX Groups_CodeBits(AX), R10 \
	MOVBLZX Groups_Least(AX), R11    \
	LEAQ    ·groupLayouts(SB), R12   \
	ADDQ    R8, SI                   \
	ADDQ    R8, R13                  \
	XORL    R9, R9

// LAYOUT points BX at the next group's layout, and puts its width in DX.
#define LAYOUT \
	MOVL  R9, BX                    \
	SHRL  $3, BX                    \
	MOVL  R9, DX                    \
	ANDL  $7, DX                    \
	SHRXL DX, (R8)(BX*1), BX        \
	BZHIL R10, BX, BX               \
	ADDL  R10, R9                   \
	ADDL  R11, BX                   \
	ANDL  $(const_widthCodes-1), BX \
	SHLL  $8, BX                    \
	ADDQ  R12, BX                   \
	MOVQ  groupLayout_width(BX), DX

// NEXT goes on to the next group, if there is one within the limit.
#define NEXT(loop) \
	LEAQ (SI)(DX*2), SI \
	ADDQ $64, DI        \
	SUBQ $16, CX        \
	JLE  last           \
	CMPQ SI, R13        \
	JBE  loop           \
	JMP  done

// SIZE gives back the whole bytes that the last group lacks, and leaves the size in SI.
#define SIZE \
last:            \
	IMULQ DX, CX \
	ADDQ  $7, CX \
	SARQ  $3, CX \
	ADDQ  CX, SI \
done:            \
	SUBQ  R8, SI \
	VZEROUPPER

#define FIELDS512 \
	LAYOUT                                     \
	VMOVDQU64    groupLayout_gather(BX), Z0    \
	VPERMB       (SI), Z0, Z0                  \
	VPSLLVD      groupLayout_left(BX), Z0, Z0  \
	VPSRAVD.BCST groupLayout_right(BX), Z0, Z0

// DOUBLE turns sums of the last few fields into sums of twice as many. before holds the previous group's.
#define DOUBLE(keep, before) \
	VALIGND   keep, before, Z0, Z1 \
	VMOVDQA64 Z0, before           \
	VPADDD    Z1, Z0, Z0

TEXT ·groups512(SB), NOSPLIT, $0-56
	MOVQ         groups+0(FP), AX
	MOVQ         dst+8(FP), DI
	MOVQ         n+16(FP), CX
	MOVQ         src+24(FP), R8
	MOVQ         at+32(FP), SI
	MOVQ         limit+40(FP), R13
	BEGIN
	VPBROADCASTD Groups_Step(AX), Z9
	VPMULLD      ·counting32(SB), Z9, Z7
	VPADDD.BCST  Groups_Start(AX), Z7, Z7
	VPSLLD       $4, Z9, Z9
	CMPB         Groups_Stepwise(AX), $0
	JE           direct
	VPXOR        X2, X2, X2
	VPXOR        X3, X3, X3
	VPXOR        X4, X4, X4
	VPXOR        X5, X5, X5
	VPSUBD       Z9, Z7, Z7

	// A number is the one a group before it, plus the last sixteen fields.
	PCALIGN $64
stepwise:
	FIELDS512
	DOUBLE($15, Z2)
	DOUBLE($14, Z3)
	DOUBLE($12, Z4)
	DOUBLE($8, Z5)
	VPADDD    Z9, Z0, Z0
	VPADDD    Z0, Z7, Z7
	VMOVDQU64 Z7, (DI)
	NEXT(stepwise)

	PCALIGN $64
direct:
	FIELDS512
	VPADDD    Z7, Z0, Z0
	VPADDD    Z9, Z7, Z7
	VMOVDQU64 Z0, (DI)
	NEXT(direct)
	SIZE
	MOVQ      SI, size+48(FP)
	RET

// FIELDS256 loads the eight fields at from into Y0.
#define FIELDS256(from) \
	VMOVDQU     (from), X0               \
	VINSERTI128 $1, (from)(AX*1), Y0, Y0 \
	VPSHUFB     Y2, Y0, Y0               \
	VPSLLVD     Y3, Y0, Y0               \
	VPSRAVD     Y4, Y0, Y0

#define LAYOUT256 \
	LAYOUT                                      \
	VMOVDQU      groupLayout_halfGather(BX), Y2 \
	VMOVDQU      groupLayout_left(BX), Y3       \
	VPBROADCASTD groupLayout_right(BX), Y4      \
	MOVQ         groupLayout_half(BX), AX       \
	LEAQ         (SI)(DX*1), BX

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
	JE           direct

stepwise:
	LAYOUT256
	STEPWISE256(SI, 0)
	STEPWISE256(BX, 32)
	NEXT(stepwise)

direct:
	LAYOUT256
	DIRECT256(SI, 0)
	DIRECT256(BX, 32)
	NEXT(direct)
	SIZE
	MOVQ SI, size+48(FP)
	RET

// NUMBERS turns the next eight fields into numbers in Z0.
#define NUMBERS \
	VPMOVSXDQ (SI), Z0    \
	VPMULLQ   Z10, Z0, Z0 \
	VPADDQ    Z7, Z0, Z0  \
	VPADDQ    Z9, Z7, Z7

#define DIVIDE \
	VMULPD      Z13, Z0, Z1 \
	VFMADD213PD Z1, Z12, Z0

#define EMIT \
	VMOVDQU64  Z0, (DI) \
	PREFETCHT0 (R12)    \
	ADDQ       R13, R12 \
	ADDQ       $32, SI  \
	ADDQ       $64, DI  \
	SUBQ       $8, CX

TEXT ·widen512(SB), NOSPLIT, $0-56
	MOVQ         dst+0(FP), DI
	MOVQ         n+8(FP), CX
	MOVQ         fields+16(FP), SI
	MOVQ         p+24(FP), AX
	MOVQ         r+32(FP), BX
	MOVQ         ahead+40(FP), R12
	MOVQ         stride+48(FP), R13
	VPBROADCASTQ Packing_Step(AX), Z9
	VPMULLQ      ·counting(SB), Z9, Z7
	VPADDQ.BCST  Packing_Base(AX), Z7, Z7
	VPSLLQ       $3, Z9, Z9
	VPBROADCASTQ Packing_Unit(AX), Z10
	CMPB         Packing_Decimal(AX), $0
	JE           integers
	VBROADCASTSD (BX), Z12
	VBROADCASTSD 8(BX), Z13
	CMPQ         Packing_Unit(AX), $1
	JNE          decimals

	// The line is within 2^31 of the numbers, so floating point holds it exactly.
	VCVTQQ2PD Z7, Z7
	VCVTQQ2PD Z9, Z9
	PCALIGN   $64

plainDecimals:
	VCVTDQ2PD (SI), Z0
	VADDPD    Z7, Z0, Z0
	VADDPD    Z9, Z7, Z7
	DIVIDE
	EMIT
	JG        plainDecimals
	VZEROUPPER
	RET

decimals:
	NUMBERS
	VCVTQQ2PD Z0, Z0
	DIVIDE
	EMIT
	JG        decimals
	VZEROUPPER
	RET
	PCALIGN   $64

integers:
	NUMBERS
	EMIT
	JG integers
	VZEROUPPER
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
