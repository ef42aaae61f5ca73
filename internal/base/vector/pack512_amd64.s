//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// LANES sets K1 to the first CX lanes, or all eight.
#define LANES \
	MOVQ    $8, DX     \
	CMPQ    CX, DX     \
	CMOVQLT CX, DX     \
	MOVL    $0xff, R8  \
	BZHIL   DX, R8, R8 \
	KMOVB   R8, K1

// REDUCE combines the eight lanes of z into the first of x.
#define REDUCE(op, z, x, result) \
	VALIGNQ $4, z, z, Z15 \
	op      Z15, z, z     \
	VALIGNQ $2, z, z, Z15 \
	op      Z15, z, z     \
	VALIGNQ $1, z, z, Z15 \
	op      Z15, z, z     \
	VMOVQ   x, result

// NEXT stores Z1, and goes on to loop if there are more values and K2 has no misses. It counts those done in AX.
#define NEXT(loop) \
	VMOVDQU64 Z1, K1, (DI)(AX*8) \
	KMOVB     K2, R8             \
	TESTL     R8, R8             \
	JNZ       miss               \
	ADDQ      $8, AX             \
	SUBQ      $8, CX             \
	JG        loop               \
	ADDQ      CX, AX             \
	JMP       done               \
miss:                            \
	TZCNTL    R8, R8             \
	ADDQ      R8, AX             \
done:                            \
	VZEROUPPER

TEXT ·decimals512(SB), NOSPLIT, $0-56
	MOVQ         dst+0(FP), DI
	MOVQ         v+8(FP), SI
	MOVQ         n+16(FP), CX
	VBROADCASTSD power+24(FP), Z4
	MOVQ         limit+32(FP), AX
	VPBROADCASTQ AX, Z5
	MOVBQZX      narrow+40(FP), BX
	XORQ         AX, AX

loop:
	LANES
	VMOVUPD.Z (SI)(AX*8), K1, Z0
	VMULPD    Z4, Z0, Z1
	VCVTPD2QQ Z1, Z1
	VCVTQQ2PD Z1, Z2
	VDIVPD    Z4, Z2, Z2
	TESTQ     BX, BX
	JZ        compare
	VCVTPD2PS Z2, Y2
	VCVTPS2PD Y2, Z2

compare:
	VPABSQ  Z1, Z3
	VPCMPQ  $4, Z0, Z2, K2
	VPCMPUQ $5, Z5, Z3, K3
	KORB    K2, K3, K2
	NEXT(loop)
	MOVQ    AX, done+48(FP)
	RET

TEXT ·singles512(SB), NOSPLIT, $0-32
	MOVQ dst+0(FP), DI
	MOVQ v+8(FP), SI
	MOVQ n+16(FP), CX
	XORQ AX, AX

loop:
	LANES
	VMOVUPD.Z (SI)(AX*8), K1, Z0
	VCVTPD2PS Z0, Y3
	VCVTPS2PD Y3, Z2
	VPMOVZXDQ Y3, Z1
	VPCMPQ    $4, Z0, Z2, K2
	NEXT(loop)
	MOVQ      AX, done+24(FP)
	RET

TEXT ·spreads512(SB), NOSPLIT, $0-48
	MOVQ         x+0(FP), SI
	MOVQ         n+8(FP), CX
	VPBROADCASTQ (SI), Z8
	VPBROADCASTQ 8(SI), Z0
	VPSUBQ       Z8, Z0, Z0
	VMOVDQA64    Z0, Z1
	VMOVDQA64    Z0, Z2
	VMOVDQA64    Z0, Z3

loop:
	LANES
	VMOVDQU64.Z 8(SI), K1, Z4
	VPSUBQ      (SI), Z4, K1, Z5
	VPSUBQ      Z8, Z4, Z4
	VPMINSQ     Z4, Z0, K1, Z0
	VPMAXSQ     Z4, Z1, K1, Z1
	VPMINSQ     Z5, Z2, K1, Z2
	VPMAXSQ     Z5, Z3, K1, Z3
	ADDQ        $64, SI
	SUBQ        $8, CX
	JG          loop
	REDUCE(VPMINSQ, Z0, X0, low+16(FP))
	REDUCE(VPMAXSQ, Z1, X1, high+24(FP))
	REDUCE(VPMINSQ, Z2, X2, lowStep+32(FP))
	REDUCE(VPMAXSQ, Z3, X3, highStep+40(FP))
	VZEROUPPER
	RET

TEXT ·pack512(SB), NOSPLIT, $0-48
	MOVQ         dst+0(FP), DI
	MOVQ         x+8(FP), SI
	MOVQ         n+16(FP), CX
	MOVQ         f+24(FP), AX
	MOVQ         s+32(FP), BX
	VPBROADCASTQ (SI), Z8
	VPBROADCASTQ Fields_Low(AX), Z9
	VPBROADCASTQ (Fields_Divisor+Divisor_inverse)(AX), Z10
	VPBROADCASTQ (Fields_Divisor+Divisor_twos)(AX), Z11
	MOVQ         Fields_Width(AX), R9
	MOVBQZX      Fields_Stepwise(AX), R10
	NEGQ         R10
	KMOVB        R10, K2
	VMOVDQU64    scatter_from(BX), Z12
	VMOVDQU64    (scatter_from+64)(BX), Z13
	KMOVQ        scatter_filled(BX), K4
	KMOVQ        (scatter_filled+8)(BX), K5
	VMOVDQU64    scatter_shift(BX), Z14
	MOVQ         scatter_narrow(BX), R11
	VPXORQ       Z7, Z7, Z7

loop:
	LANES
	KANDB       K1, K2, K3
	VMOVDQA64   Z8, Z1
	VMOVDQU64   (SI), K3, Z1
	VMOVDQU64.Z 8(SI), K1, Z0
	VPSUBQ      Z1, Z0, Z0
	VPSUBQ      Z9, Z0, Z0
	VPMULLQ     Z10, Z0, Z0
	VPRORVQ.Z   Z11, Z0, K1, Z0
	VPMAXUQ     Z0, Z7, Z7
	TESTQ       R11, R11
	JNZ         narrow
	VPSLLVQ     Z14, Z0, Z0
	VPERMB.Z    Z0, Z12, K4, Z1
	VPERMB.Z    Z0, Z13, K5, Z2
	VPORQ       Z1, Z2, Z1
	VMOVDQU64   Z1, (DI)
	JMP         next

narrow:
	VPMOVQB Z0, X0
	VMOVQ   X0, R12
	PEXTQ   R11, R12, R12
	MOVQ    R12, (DI)

next:
	ADDQ R9, DI
	ADDQ $64, SI
	SUBQ $8, CX
	JG   loop
	REDUCE(VPMAXUQ, Z7, X7, greatest+40(FP))
	VZEROUPPER
	RET
