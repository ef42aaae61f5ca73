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

// FOUR makes four fields in the low halves of y, raises Y6 to them, and sets bits of Y7 unless they are right. Y9 is
// all ones if the differences are from the number before, Y8 is what else they are from plus Low, and Y10 to Y12 divide.
#define FOUR(at, y) \
	VPAND    at(SI), Y9, Y2 \
	VMOVDQU  (at+8)(SI), Y3 \
	VPADDQ   Y8, Y2, Y2     \
	VPSUBQ   Y2, Y3, Y3     \
	VPSRLVQ  Y10, Y3, y     \
	VPMULUDQ Y11, y, y      \
	VPMULUDQ Y12, y, Y2     \
	VPSLLVQ  Y10, Y2, Y2    \
	VPXOR    Y3, Y2, Y2     \
	VPOR     Y2, Y7, Y7     \
	VPMAXUD  y, Y6, Y6

// It takes a positive multiple of eight fields. AVX2 has no 64-bit product, so it divides modulo 2^32 and multiplies back.
TEXT ·pack256(SB), NOSPLIT, $0-48
	MOVQ         dst+0(FP), DI
	MOVQ         x+8(FP), SI
	MOVQ         n+16(FP), CX
	MOVQ         f+24(FP), AX
	MOVQ         p+32(FP), BX
	MOVBQZX      Fields_Stepwise(AX), DX
	NEGQ         DX
	VMOVQ        DX, X9
	VPBROADCASTQ X9, Y9
	ANDNQ        (SI), DX, DX
	ADDQ         Fields_Low(AX), DX
	VMOVQ        DX, X8
	VPBROADCASTQ X8, Y8
	VPBROADCASTQ (Fields_Divisor+Divisor_twos)(AX), Y10
	VPBROADCASTQ (Fields_Divisor+Divisor_inverse)(AX), Y11
	VPBROADCASTQ (Fields_Divisor+Divisor_odd)(AX), Y12
	VPBROADCASTQ Fields_Width(AX), Y13
	MOVQ         Fields_Width(AX), R11
	MOVQ         (pairing_offset+8)(BX), R8
	MOVQ         (pairing_offset+16)(BX), R9
	MOVQ         (pairing_offset+24)(BX), R10
	VPXOR        X5, X5, X5
	VPXOR        X6, X6, X6
	VPXOR        X7, X7, X7

eight:
	FOUR(0, Y0)
	FOUR(32, Y1)
	VSHUFPS  $0x88, Y1, Y0, Y0
	VPERMQ   $0xd8, Y0, Y0
	VPSRLQ   $32, Y0, Y1
	VPBLENDD $0xaa, Y5, Y0, Y0
	VPSLLVQ  Y13, Y1, Y1
	VPOR     Y1, Y0, Y0
	VPSLLVQ  pairing_shift(BX), Y0, Y0
	TESTQ    R10, R10
	JNZ      pairs
	VEXTRACTI128 $1, Y0, X1
	VPOR     X1, X0, X0
	VPSHUFD  $0x4e, X0, X1
	VPOR     X1, X0, X0
	VMOVQ    X0, (DI)
	JMP      next

pairs:
	VPSRLVQ      pairing_spill(BX), Y0, Y1
	VPERMQ       $0x90, Y1, Y1
	VPBLENDD     $0x03, Y5, Y1, Y1
	VPOR         Y1, Y0, Y0
	VEXTRACTI128 $1, Y0, X1
	VMOVQ        X0, (DI)
	VMOVHPS      X0, (DI)(R8*1)
	VMOVQ        X1, (DI)(R9*1)
	VMOVHPS      X1, (DI)(R10*1)

next:
	ADDQ         $64, SI
	ADDQ         R11, DI
	SUBQ         $8, CX
	JG           eight
	VEXTRACTI128 $1, Y6, X0
	VPMAXUD      X0, X6, X6
	VPSHUFD      $0x4e, X6, X0
	VPMAXUD      X0, X6, X6
	VMOVD        X6, AX
	MOVQ         $-1, DX
	VPTEST       Y7, Y7
	CMOVQNE      DX, AX
	MOVQ         AX, greatest+40(FP)
	VZEROUPPER
	RET

// It takes any number of fields of up to 56 bits. R8 is what a number differs from, plus Low. R13 bits are pending in R12.
TEXT ·packBMI(SB), NOSPLIT, $0-48
	MOVQ    dst+0(FP), DI
	MOVQ    x+8(FP), SI
	MOVQ    n+16(FP), DX
	MOVQ    from+24(FP), R8
	MOVQ    f+32(FP), AX
	MOVQ    Fields_Low(AX), R9
	MOVQ    (Fields_Divisor+Divisor_inverse)(AX), R10
	MOVQ    (Fields_Divisor+Divisor_twos)(AX), CX
	MOVQ    Fields_Width(AX), R11
	MOVBQZX Fields_Stepwise(AX), R14
	ADDQ    R9, R8
	XORQ    R12, R12
	XORQ    R13, R13
	XORQ    R15, R15
	JMP     more

field:
	ADDQ    $8, SI
	MOVQ    (SI), BX
	LEAQ    (BX)(R9*1), AX
	SUBQ    R8, BX
	TESTQ   R14, R14
	CMOVQNE AX, R8
	IMULQ   R10, BX
	RORQ    CX, BX
	CMPQ    BX, R15
	CMOVQHI BX, R15
	SHLXQ   R13, BX, BX
	ORQ     BX, R12
	MOVQ    R12, (DI)
	ADDQ    R11, R13
	MOVQ    R13, AX
	ANDQ    $56, AX
	ANDQ    $7, R13
	SHRXQ   AX, R12, R12
	SHRQ    $3, AX
	ADDQ    AX, DI

more:
	DECQ DX
	JGE  field
	MOVQ R15, greatest+40(FP)
	RET
