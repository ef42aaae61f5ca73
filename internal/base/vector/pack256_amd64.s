//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// These take a positive multiple of four values. The first two stop before a vector that has a miss.

TEXT ·decimals256(SB), NOSPLIT, $0-56
	MOVQ         dst+0(FP), DI
	MOVQ         v+8(FP), SI
	MOVQ         n+16(FP), CX
	VBROADCASTSD power+24(FP), Y4
	VBROADCASTSD limit+32(FP), Y5
	MOVBQZX      narrow+40(FP), BX
	MOVQ         $0x4338000000000000, AX // 1.5 * 2^52, whose low bits take an integer that is added
	VMOVQ        AX, X6
	VPBROADCASTQ X6, Y6
	VPCMPEQQ     Y7, Y7, Y7
	VPSRLQ       $1, Y7, Y7
	XORQ         AX, AX

loop:
	VMOVUPD    (SI)(AX*8), Y0
	VMULPD     Y4, Y0, Y1
	VADDPD     Y6, Y1, Y1
	VSUBPD     Y6, Y1, Y2
	VANDPD     Y7, Y2, Y3
	VCMPPD     $1, Y5, Y3, Y3
	VDIVPD     Y4, Y2, Y2
	TESTQ      BX, BX
	JZ         compare
	VCVTPD2PSY Y2, X2
	VCVTPS2PD  X2, Y2

compare:
	VPCMPEQQ  Y0, Y2, Y2
	VPAND     Y2, Y3, Y3
	VMOVMSKPD Y3, DX
	CMPL      DX, $15
	JNE       done
	VPSUBQ    Y6, Y1, Y1
	VMOVDQU   Y1, (DI)(AX*8)
	ADDQ      $4, AX
	CMPQ      AX, CX
	JLT       loop

done:
	MOVQ AX, done+48(FP)
	VZEROUPPER
	RET

TEXT ·singles256(SB), NOSPLIT, $0-32
	MOVQ dst+0(FP), DI
	MOVQ v+8(FP), SI
	MOVQ n+16(FP), CX
	XORQ AX, AX

loop:
	VMOVUPD    (SI)(AX*8), Y0
	VCVTPD2PSY Y0, X1
	VCVTPS2PD  X1, Y2
	VPCMPEQQ   Y0, Y2, Y2
	VMOVMSKPD  Y2, DX
	CMPL       DX, $15
	JNE        done
	VPMOVZXDQ  X1, Y1
	VMOVDQU    Y1, (DI)(AX*8)
	ADDQ       $4, AX
	CMPQ       AX, CX
	JLT        loop

done:
	MOVQ AX, done+24(FP)
	VZEROUPPER
	RET

#define LOWER(by, y) \
	VPCMPGTQ  by, y, Y15 \
	VBLENDVPD Y15, by, y, y

#define RAISE(by, y) \
	VPCMPGTQ  y, by, Y15 \
	VBLENDVPD Y15, by, y, y

#define REDUCE(op, y, x, result) \
	VPERMQ $0x4e, y, Y14 \
	op(Y14, y)           \
	VPERMQ $0xb1, y, Y14 \
	op(Y14, y)           \
	VMOVQ  x, result

// It takes four differences or more. Its last vector may overlap the one before.
TEXT ·spreads256(SB), NOSPLIT, $0-48
	MOVQ         x+0(FP), SI
	MOVQ         n+8(FP), CX
	VPBROADCASTQ (SI), Y8
	LEAQ         -32(SI)(CX*8), DX
	VMOVDQU      8(DX), Y4
	VPSUBQ       Y8, Y4, Y0
	VPSUBQ       (DX), Y4, Y2
	VMOVDQA      Y0, Y1
	VMOVDQA      Y2, Y3

loop:
	VMOVDQU 8(SI), Y4
	VPSUBQ  (SI), Y4, Y5
	VPSUBQ  Y8, Y4, Y4
	LOWER(Y4, Y0)
	RAISE(Y4, Y1)
	LOWER(Y5, Y2)
	RAISE(Y5, Y3)
	ADDQ    $32, SI
	CMPQ    SI, DX
	JLT     loop
	REDUCE(LOWER, Y0, X0, low+16(FP))
	REDUCE(RAISE, Y1, X1, high+24(FP))
	REDUCE(LOWER, Y2, X2, lowStep+32(FP))
	REDUCE(RAISE, Y3, X3, highStep+40(FP))
	VZEROUPPER
	RET

// FIELD makes the field of the number at offset in r, and raises R15 to it. R8 is what the number differs from, plus Low.
#define FIELD(offset, r) \
	MOVQ    offset(SI), r \
	MOVQ    r, AX         \
	SUBQ    R8, r         \
	ADDQ    R9, AX        \
	TESTQ   R14, R14      \
	CMOVQNE AX, R8        \
	IMULQ   R10, r        \
	RORQ    CX, r         \
	CMPQ    r, R15        \
	CMOVQHI r, R15

// EMIT adds the bits in BX to the R13 that are pending in R12, stores them, and moves on past the whole bytes.
#define EMIT(width) \
	SHLXQ R13, BX, BX  \
	ORQ   BX, R12      \
	MOVQ  R12, (DI)    \
	ADDQ  width, R13   \
	MOVQ  R13, AX      \
	ANDQ  $56, AX      \
	ANDQ  $7, R13      \
	SHRXQ AX, R12, R12 \
	SHRQ  $3, AX       \
	ADDQ  AX, DI

// AVX2 has no 64-bit product, so this uses none of it. Fields are at most 56 bits wide, and go in pairs if two are.
TEXT ·packBMI(SB), NOSPLIT, $16-40
	MOVQ    dst+0(FP), DI
	MOVQ    x+8(FP), SI
	MOVQ    n+16(FP), CX
	LEAQ    (SI)(CX*8), CX
	MOVQ    CX, last-8(SP)
	MOVQ    f+24(FP), AX
	MOVQ    Fields_Low(AX), R9
	MOVQ    (Fields_Divisor+Divisor_inverse)(AX), R10
	MOVQ    (Fields_Divisor+Divisor_twos)(AX), CX
	MOVQ    Fields_Width(AX), R11
	MOVBQZX Fields_Stepwise(AX), R14
	LEAQ    (R11)(R11*1), AX
	MOVQ    AX, twice-16(SP)
	MOVQ    (SI), R8
	ADDQ    R9, R8
	XORQ    R12, R12
	XORQ    R13, R13
	XORQ    R15, R15
	CMPQ    R11, $28
	JGT     single

pair:
	LEAQ  16(SI), AX
	CMPQ  AX, last-8(SP)
	JHI   single
	FIELD(8, BX)
	FIELD(16, DX)
	SHLXQ R11, DX, DX
	ORQ   DX, BX
	EMIT(twice-16(SP))
	ADDQ  $16, SI
	JMP   pair

single:
	CMPQ SI, last-8(SP)
	JEQ  done
	FIELD(8, BX)
	EMIT(R11)
	ADDQ $8, SI
	JMP  single

done:
	MOVQ R15, greatest+32(FP)
	RET
